# Workers keep a fifth more memory after one has been killed

**This bug is open.** Its cause has not been traced.

**Who found it.** CI, in the test of a range through migrations and a kill, in [`test_ranges.py`](../tests/views/test_ranges.py). That allows workers' peak memory to be 1.25 times as much in its last third as in its first.

**How it shows.** Eight workers have about 250 MiB together. That rises in the third that has the kill, and then stays level, while the view stays at 73 MiB.

| Build | The last third over the first |
|---|---|
| cc3e2ce2, four runs | 1.12 to 1.21 |
| 49a7b8ab, six runs | 1.21 to 1.25 |
| 49a7b8ab, in CI | 1.254 |

So most of the step is old, and about 14 MiB came between those commits. The suspects are the stacks on which reads now [pause for the disk](freezing-without-waiting.md), and the larger batches of [a recovery](restarting-full-workers.md).

**The test.** That one, which fails now and then until this is fixed. There is no expected failure for it.
