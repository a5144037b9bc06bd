# A damaged log: read round it, repair it in place, and let a halt end

**Decision.** A reader that meets damage on a Kafka leader takes the entry from a follower and names the leader. The
guard overwrites a damaged batch with another broker's copy, and never believes a clean stop. A halt records what is
missing, and ends when exactly that is back.

| case | before | now |
|---|---|---|
| One flipped bit on one of three brokers, then a new view | halted for good | the view is built |
| A backup copied over a cleanly stopped broker | 6,400 of 12,800 records erased everywhere | 0 lost |
| 70 random bytes on one broker, and 70 in the embedded log | not run | no wrong answer, nothing lost |
| A shortened log is put back whole | halted for good | carries on |

Every run here was on a shared 32-core host at a load average of 50 to 130, so no timing is given. The cost of the
background check was not measured.

## Where a byte can be damaged

Kafka's checksum starts 21 bytes into a batch. We went through what lies outside it, and what Kafka does about each.

| place | what plain Kafka does | who catches it |
|---|---|---|
| records, format | the reader gets an error, and a follower stops there | reader and guard |
| first offset | serves the entries under other numbers | guard, [at each fetch](checked-fetches.md); reader, by the next batch's number |
| length, offset index | serves nothing, without an error | reader, by a stall below the partition's end; guard |
| leader epoch | nothing, but the guard's own comparison would have elected that copy | guard, against the list of epochs |
| `log-start-offset-checkpoint` | a leader would trim, and its followers too | guard drops its rows at each start, but for [those that it can confirm](bug-deleted-records.md) |
| the clean-stop marker | the broker leads without being compared | guard deletes it at each start |

The embedded log's label had no checksum, though it holds the number of partitions. It has one now.

## Reading from a follower

librdkafka cannot be told which broker to read from. We weighed writing our own fetch request, which would have needed
TLS and SASL again, and having the reader move the leadership, which needs an administrator's rights. Instead each broker is a
rack of its own, and a second consumer claims to be in the wanted rack. That is two stock settings.

After a bad checksum, the *next* reader on the same consumer was told that its offset was out of range, and so the report
of the damage was withdrawn a second after it was made. A consumer that has met damage is now thrown away.

The same symptom had a worse form. After a batch fails Kafka's checksum, librdkafka 2.16 skips to the wrong place and parses on.
In one run that ended in a failed assertion, which aborted the router. Its check is now off, and each entry carries its own
checksum as its key.

## Cutting a damaged copy was the wrong repair

The first design cut a damaged copy short and restarted the broker within its process, so that Kafka would fill it again.
It used one mechanism for everything and never wrote to a live log. It passed two rounds of random damage. Then a
directed test damaged the length of the newest batch and appended one entry. **Kafka acknowledged that entry with
`acks=all` while both followers lacked it**: the leader's file had 31 batches and theirs had 30. Our reading is that a leader which finds
nothing at a follower's offset answers with its own end, and records that as the follower's position ([since closed](checked-fetches.md)). Cutting there would have
destroyed the only copy. The guard refused, as it was meant to, and the partition stayed stuck. That design was not kept
as a commit.

So a batch is repaired in place. Two batches with the same offset and leader epoch are the same batch, which is the whole
test of whether another broker's bytes belong. Only committed bytes are written, and Kafka never changes those. It
needs no restart and no election, and is less code. Cutting remains for what cannot be repaired, such as the gap that a
backup leaves between its own segment and a later one, and only before Kafka starts.

Reading every segment at each start would have been simpler. At 200 GB of input an hour it would add minutes to every outage,
so a start reads only what Kafka would itself recover, and the ends of older segments.

## Ending a halt

Lifting a flag was not enough, for six reasons. The last three were found by the simulator, once it restored the log.

1. Nodes went on noting how far the *short* log went, so they took the restored one for shortened. They now note only the last entry
   on which anybody can have acted, and nothing while halted.
2. A reader need not notice that the log under it was replaced. A halted node reads from the start every few seconds.
3. After an outage that lost input, the coordinator logged new versions before a router found the loss. The good copy of the
   whole log was then too short. The coordinator now checks the input's length before it claims.
4. A gateway waited for ever for entries that it had saved in the short log, and refused all input.
5. An emptied control log gave nodes a new cluster id, which they kept (4 of 400 seeds). Letting them change it only moved the
   fault to the workers. A node now takes the id only from a log in which something has been decided.
6. A halted reader ran on from the emptied log into the restored one, and its node kept something of that mixed state. One seed in
   400 then gave a wrong count. Of a log that is known to be short, a node now learns only the halt.

## An outage that one cluster did not come back from

In one run all three brokers stopped cleanly under seven running clusters, and one cluster's coordinator never appended again,
though a restarted gateway could. At first we could not find the cause, and as a guess we replaced any producer that had delivered
nothing for 10 s, and any consumer that stalled. The guess was half of the cure.

We then stopped and started three brokers again and again under 48 plain producers with librdkafka's debug log on. In the seventh round one
never came back. As the brokers shut down, the last had answered it with a list of **no brokers**, since all three were fenced by then.
librdkafka 2.16 drops every broker that an answer does not list, and it dropped the bootstrap addresses when it first connected. It goes
back to them only when its count of failed brokers equals its count of brokers, and both counts change as the brokers' threads end. If
they never meet, the client has nobody to ask. Its timer for starting over does not help, because only sending a request starts it.

Any client can lose that race, and the admin client was never replaced. A reader asks that client whether it has stalled, so a node that
lost both never read again. The same loop under seven whole clusters left one stuck in its tenth round: its coordinator went on appending,
and read nothing after the brokers stopped. That fits this cause, though the run had no debug log to prove it.

The admin client is now replaced after failing for 3 s, and a consumer is also replaced when it gets nothing from a chosen broker. A
topic's copier already starts again with a new client. The unit test plays the empty answer to ten clients three times, and failed in
five runs of five without the replacement. With it, the seven clusters came through 32 rounds, each within 4 s of the brokers' return. We chose
replacement over `rd_kafka_brokers_add`, which needs unsafe code and keeps every list that it is given.
