# A hedged batch was saved again, in the next relation of its name

**Who found it.** A tester (a model).

**How it showed.** A producer left a batch with a paused gateway, had another save it, and ended. The stream was then rotated, or the table rebuilt. When the gateway woke, it saved the batch in the new relation. Records counted twice, and confirmed updates went back.

**The cause.** A gateway finds a name when it reads a batch, and numbers count within one relation.

**The fix.** [Numbered records](../crates/front/http/src/ingest/names.rs) enter only the relation that had their name when they may have come. A channel's batches date from its opening, so it ends with 503 at the first whose name has passed on.

That alone leaves a channel that is *opened* during the pause, since the Rust producer sends batches straight after the request's head. So a gateway notes ten times a second that it runs. What it reads just after a gap of over a second is held to the names from before the gap. A numbered request is held to them too, and also if it has waited that long inside the gateway.

An id in each batch would be exact, but would protect no program that exists. Having the producer wait for the head of the answer could hang behind a proxy.

The first form of this fix made things worse, as a second tester (a model) showed. It closed the channel with bytes unread, so the kernel reset the connection, and the producer lost the answers for batches that were saved. It sent them again, into the new stream: 55 to 132 records counted twice in twelve rotations, where none had before. A gateway now reads and discards until the producer closes.

That left two holes. A gateway that had not met the stream before its pause had nothing to compare, so the control state now remembers the last 256 names that streams have left.
And with several gateways, or a pause of under a second, a batch could still be saved in the old stream by one copy and in the new by another. No gateway can tell such a copy from a producer that has started again.
So batches now [name their relation](fences.md#copies-of-a-batch) after all.

A producer's first batch had no answer to take that from, and for a short script that is every batch. So `Producer`, the Python client and `skewproof load` first ask with a `HEAD`.
They ask again after a rejection. Otherwise a load that was mended by making its stream anew could be found in the old one, under an earlier load's numbers.
The first form asked with an empty dry run. A proxy could not tell that from a batch, and its errors took the place of the batch's own. It also chose a gateway before it knew that no question was needed, so of two that had both failed, every retry went to the same.

**What is left.** A batch that names no relation has only the first fix. Those are the batches of programs that speak HTTP themselves and leave `relation` out, and the first ones of `Channel::send` and `Gateways::post`, unless their caller has asked. A channel's batch starts before anything is awaited, which keeps its order.
No gateway can mend those. A job that loads the same file into each new `staging` sends the very bytes that a late copy has, and must be saved again. Refusing both would stop that job.
Once the old relation has been dropped, only its router's memory has its numbers, for the last 32 such relations. If that router is lost just then, or the relation was dropped without a rename, a batch that is sent again enters the new one.

**The test.** [`test_hedged_copies.py`](../tests/ingest/test_hedged_copies.py), which fails on 7deaab8c, and [`test_rotation.py`](../tests/ingest/test_rotation.py). Its tests of `relation` and of a first batch, and that of the stream that a gateway has not met, were seen to fail without their fixes.

**The cost.** Opening a numbered channel takes a marker. So does a producer's question. After a rotation, a batch of each producer takes one more round trip.
