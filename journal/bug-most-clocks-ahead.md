# Data expired for good if most clocks were ahead

**How it showed.** A cluster on one machine ran for two seconds with its clock a year fast. For the next year every range was empty, even on new streams, and nothing was trimmed.
What had been retained was trimmed at once.

**The cause.** The state kept the highest time that it had seen, and ranges, retention, archives and eras all went by it.
[One wrong clock and brief jumps](bug-one-clock.md) were outvoted or waited out. The rest was thought to have no fix: a day's outage and a start with clocks a day ahead leave the same logs, disks and clocks.
That is true, but it shows only that the cluster cannot tell at the time. It can tell when the clocks go back.

**The options.** None but the last was built, so their figures are estimates, for a feed of 200 GiB an hour.

| Option | After a real weekend | After a wrong jump | Cost |
|---|---|---|---|
| Steady time rules until the clocks return or an operator accepts. | "The last hour" is Friday's until somebody acts, after every sleep. | Nothing to undo. | None. |
| Cells keep expired panes, and count them again if time falls. | Right. | Right, with no build. | Memory. A week's backlog looks just like records under a wrong clock, so a range of a minute could hold 10,000 times its size. It also changes the pages and the hottest code. |
| Pin a checkpoint and all input, and undo everything. | Right. | Right, but tables must be rebuilt too. | Every stream is held, and all is lost once the pin ends. |
| **Steady time for every age, and a pin for ranges alone.** | Right. | Right after one build of the views with ranges. | Disk, for a day or 100 GiB: half an hour of that feed. |

**The fix.** Only `now()` needs the time of day. Retention and remembered deletions promise a least time, so they can go by the time for which the cluster has run.
That protects them from any clock for ever, and holds no more than before, since no input comes during an outage. It also made every other wait in the state safe without touching it.

Ranges follow the clocks, and are rebuilt if those go back. A view keeps its checkpoints from before a jump, and holds its input as a suspended view does, so other streams are still trimmed.
Without such a checkpoint it tries the retained input. Failing that, it goes on from its newest checkpoint, and refuses reads for one length of its range. That is also how a cluster that 36e11a6 left a year ahead comes back.
[The manual](../docs/operating/clocks.md) has the rules.

**Why the pin gives way.** Nearly every jump is a real outage. If the pin could have input refused, as a suspended view's can, every long restart would end in an outage of its own.

**Clocks that are behind.** A cluster that was created a year ahead and is then put right looks just like a right one whose clocks fall a year behind. Never following leaves the first broken for a year.
Following at once rebuilds the second for a glitch. So a fall that no jump explains waits two minutes, which is a guess at how long a host takes to set its clock after a boot.

**Wrong guesses.**

- A second pin, for the time in which versions wait for clocks that are behind, seemed to be needed. It buys nothing: what is ignored then has left the range by the same time as what was lost before.
- The first design froze the log's origin during a doubt. One quiet stream with a range would then have kept every other stream for a day.
- The first design waited 10 s before any fall, as before any jump. The old test reads as soon as the clocks are right, and it is right to. So a jump in doubt is undone at once, and a gateway that sees it coming holds reads back.
- A gap was first taken to end one length of the range after the fall. A lost record from the future would then have been missing without a word. Routers now check the streams' greatest times first.
- The hold first ended with the fall. The simulator then trimmed the input in the 200 ms before the replay began, in 3 seeds of 100. A view now holds until it has been replayed.
- Ending the pin when checkpoints fail would heal a full store. But wrong clocks also make certificates and signed requests fail, so it would end just when it is needed.

**The tests.** `tests/recovery/test_clock_jumps.py`, the former expected failure in `test_wrong_clocks.py`, and the simulator's `wrong-clocks`, which checks every version at its own time among other faults.

**What remains.** Without a pin, a view whose stream has records from the future waits for `RESUME`. With Kafka, only the budget and the day bound the pin.
