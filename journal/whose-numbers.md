# Whose sequence numbers a request uses

**Decision.** A producer is a value of an enum, not a string: a client of one user, a topic's partition, or a gateway's unnumbered
records. A request can choose only the name inside the first variant. Before, one user made 1,003 of 1,003 acknowledged
records vanish, and 15 of 20 from a Kafka topic. Now the same attacks lose none.

## The problem

The duplicate filter was keyed by stream and producer's name, and a name belonged to nobody. Anyone who could produce to a
stream could post a million empty records under another's name. The victim then got 200 for records that were discarded.
`INSERT` and topics used names of the same kind (`insert-NODE-INCARNATION`, `kafka-TOPIC-PARTITION`), which
`skewproof.producers` showed to every reader.

| option | why it was or was not chosen |
|---|---|
| Refuse names that start with `insert-` or `kafka-` | It does nothing for users' own producers, takes names away from clients, and every new way in (tables, `COPY`) would have to remember the check. |
| Put the user in front of the name, in one string | It works until two different pairs join to the same string, and the engine's own producers need a user that nobody can create. |
| **An enum** | There is no check to forget. The user comes from the token, and the HTTP code has no way to build a topic's producer. |

Only the last was built. Its cost is a user's name in each run of an entry's manifest, which is compressed. We did not time that.

## Records without numbers

`INSERT` used to number its rows under a name of its process. That left a producer behind for each stream at each restart of
a gateway, and a gap for each refused statement. Requests without `producer` needed something too.

- **Leave no trace at all.** Then `skewproof.producers` would no longer say which records a version holds, and `reference`
  could not check a view that `INSERT` had fed.
- **Let the gateway number them**, as before. The state grows with restarts and with refusals.
- **Let the duplicate filter number them, in the order of the log.** This was chosen. There can be no gaps, so the state is one
  counter. Gateways hash to one of 64 such counters for each stream, which spreads them over the input partitions and bounds the
  state however many names gateways have over the years.

Our first guess was that unnumbered records need no filter. That was wrong: the log's contract says that an append which *failed*
may land twice. An `INSERT` whose outcome was unknown would then count twice without anyone having retried, which it never did
before. So each entry now has an id, and a partition remembers the ids of its last 4,096 entries with unnumbered records. A repeat
that came later than that would count twice. One gateway needs at least 20 s to write that many small entries, and an append is
given up after 5 s.

Making the parameters optional also made a misspelling dangerous: `?prodcer=a&sequnce=0` would have turned deduplication off
in silence. So unknown parameters are refused.

## A dropped stream frees its producers

The filter is now a map of streams, so that one can be removed whole. The only difficulty is when. A transaction that holds a
version from before the `DROP` must still find the stream's producers there, and a router that lags may hear of the `DROP` before
it has closed that version. So a router notes the newest version when it reads a catalog, and acts on that catalog only after it
has closed a later one.

With 600,000 names of 252 bytes, beside 150,000 events a second (a development build, on a 32-core host at a load of about 70):

| | the router's memory |
|---|---|
| before the names | 113 MB |
| with them, after a checkpoint | 1,443 MB |
| 30 s after `DROP STREAM` | 1,045 MB |
| after a restart | 174 MB |

A router's allocator is set to keep freed memory for reuse, which is the likely reason for the third row; we did not profile it.
While a stream exists, nothing limits how many names its producers use.

A gateway had a leak of the same kind. It kept the rows of `skewproof.producers` after its last subscriber had left, and so never
learned that their stream was gone.
