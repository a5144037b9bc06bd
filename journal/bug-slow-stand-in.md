# A slow worker was not replaced while it held two cells, or filled one

**Found by** a reviewer (a model), as the cost of [another fix](bug-receiver-taken-for-slow.md). It broke the manual's promise that a slow worker is replaced.

**Cause.** Such a worker was not judged at all. Its lateness may be only its extra work, and a quota of CPU time hides that work.

**Fix.** It is judged by another measure. A healthy worker at its quota gets as much CPU time as any peer has ever got. A sick one gets far less.
So it is sick if it is late by itself, and uses under 0.6 of the most that another process has lately used. No more than 0.4 of a core counts there: with a whole one, a healthy worker that filled cells on an overloaded host was taken for sick once. The ordinary rule could not serve: a worker with two cells slows all the others, and then uses twice their time however sick it is.

A build that fills a sick worker is given up, since the cell would have to be built again. Two more ways in which a slow worker stayed are closed too, from reading.
A view that was suspended for its own `memory_limit` disabled all replacing. And a replacement that had input refused for a moment was given up, and began again for ever.

**Test.** The simulator's `slow-stand-in`, whose six seeds all fail without the fix. The other three changes have no test of their own.

**What remains.** If no peer has ever had much to do, nothing shows that it would be faster, and the worker stays.
