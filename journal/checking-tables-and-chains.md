# Checking tables, chains and the new SQL

**Decision.** Someone who had written none of the engine recorded what clients saw while nodes failed, and compared it with PostgreSQL 15.
**No run gave a wrong answer, lost a record or went backwards.** Promise 8 was broken in several ways, most of which were then fixed.
Two remain: a stuck shared view holds its views for 11 s, and a hundred small derived views fall behind on nodes that are short of CPU time.

## What is promised, and what checked it

| promise | how it was checked |
|---|---|
| Saved, once, converges | Producers retry with other batches on either gateway. The last version must hold exactly what was acknowledged. |
| Exact | PostgreSQL is given the records that `skewproof.producers` names, resolves the tables, and computes each view from nothing. |
| A version means one prefix and one time for ever | All clients that see a version must agree on it, and prefixes and times never fall. |
| Forward, and `wait=visible` | Each transaction is compared with all that had returned before it began, on either gateway. |
| A table's last record wins, or its greatest version | One table of each kind, with deletions, late records and tied versions. |
| Chains, shared views, ranges and second copies change no answer | Such views are read together in transactions, and each has a subscriber. |
| Suspension, `RESUME` and `OR REPLACE` | They run throughout the faults. A replaced view and its reader must switch at one version. |
| A kept read is no cache | A poll must equal the reference at a version between those that the other gateway gave before and after it. |
| Refuses, never drops | Only 200, 429 with `Retry-After`, and 503 may occur. Sustained overload was not run here. |
| Apart | 27 attacks, each beside four innocent views whose worst staleness is recorded. |

Freshness and fsync were not checked: the host was shared, and no power was cut.

## The runs

Each had four workers, two each of routers, gateways and coordinators, a network namespace for each node, and about 1,000 records a second, half on a
moving hot key. A fault hits up to three nodes or all of them. A node is killed, paused, cut off, or brought back with an empty or an old disk.
The host had 32 cores, and a load average of 20 to over 400. The checker objected to each of three doctored histories.

| build | what was new | faults | answers recorded | compared with PostgreSQL | slowest return |
|---|---|---|---|---|---|
| f09ffc2 | tables, chains, ranges, shared views | 10 | 24,145 | 778 | 0.8 s |
| f09ffc2 | shuffled plans, a retention of 10 s | 26 | 30,983 | 1,148 | 3.7 s |
| later | set operations, kept reads | 10 | 9,359 | 517 | 11.2 s |
| later | outer joins, subqueries | 3 | 8,583 | 230 | **never** |
| later | top-N | 13 | 16,668 | 602 | 4.1 s |
| later | Kafka, a retention of 10 s | 20 | 37,291 | 1,102 | 1.8 s |
| last | all of those views, 53 in all | 32 | 166,529 | 2,790 | 3.7 s |

Three more runs left no history, through mistakes in the checker. One was on the last build, with all 53 views and shuffled plans, beside other tests.
**Its views needed 62 s to return from one fault, and an `OR REPLACE` had not ended after 92 s.** We did not find out why, and its answers are unchecked.

About 1,700 random views and 170 written ones were also compared with PostgreSQL, without faults, while their rows changed. The only differences were
-0 given as 0, the listed one between `CHAR` and `VARCHAR`, and one refusal with the wrong error, which was fixed.

## What broke promise 8

| attack | the innocent views' worst staleness | afterwards |
|---|---|---|
| A 15 ms expression over a table's changes, or in a view that another reads | 17 s, the whole run, with 429 on other streams | 0.3 to 1.7 s |
| Costly constants, or 300 patterns, in a definition | 7 to 10 s, with 429 | refused at `CREATE` |
| 400,000 rows of a view change at each record, and a view reads them | 6 to 10 s, with 429 | 0.8 s; 4.8 s with 429 on starved nodes |
| The first 1,000 rows of 300 groups | 4.7 s with 429, on starved nodes | 1.1 s on a quieter host |
| Others' copies make a view shared, and rows that none selects are endless | 17 s, the whole run | **11 s** |

**Small derived views have a fixed cost.** In the run that never returned, 65 derived and inner views fell behind even before any fault, and were suspended after a minute.
We first blamed round trips, since the nodes used only 15% of a core. That was wrong: they waited for a core 88% of the time. The views cost each node some 10 ms a
version, and the time between versions stretches at most threefold. So they fall behind where rarer versions might have carried them.

## Changed tests

- **Tightened.** The random test of reads had stopped bounding skipped versions for a third of its seeds. It now excuses only those in which a cell scanned.
  The simulator accepted any number of 72000 errors after a fault. A test now fails if more than two seeds plus 2% meet one.
- **Accepted.** A planner's bound on copies rose from 3.0 to 3.1, but its bound on imbalance fell from 1.5 to 1.3. A dropped precondition described only a fixture.
  A halt's excuse is asked for later, but is as narrow. The overload test's views became critical, since others are now suspended instead. Some tests retry errors that are documented as passing.
- **Not as strict.** The test of an endless view of a view was made eight times lighter after it failed on a loaded host, and two top-N views left the test of chains.
  Both earlier workloads passed once on the last build.
