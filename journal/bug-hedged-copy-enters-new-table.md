# A hedged batch was saved again, in the next relation of its name

**Who found it.** A tester (a model).

**How it showed.** A producer left a batch with a paused gateway, had another save it, and ended. The stream was then rotated, or the table rebuilt. When the gateway woke, it saved the batch in the new relation. Records counted twice, and confirmed updates went back.

**The cause.** A gateway finds a name when it reads a batch, and numbers count within one relation.

**The fix.** [Numbered records](../crates/front/http/src/ingest/names.rs) enter only the relation that had their name when they may have come. A channel's batches date from its opening, so it ends with 503 at the first whose name has passed on.

That alone leaves a channel that is *opened* during the pause, since the Rust producer sends batches straight after the request's head. So a gateway notes ten times a second that it runs. What it reads just after a gap of over a second is held to the names from before the gap. A numbered request is held to them too, and also if it has waited that long inside the gateway.

An id in each batch would be exact, but would protect no program that exists. Having the producer wait for the head of the answer could hang behind a proxy.

**What is left.** A request, or a channel's opening, that is delayed on its way to the gateway's machine cannot be told from a new one. Nor can one that is delayed for under a second, or records for a stream that was created after the pause began or the channel was opened, and rotated before this gateway had read any.

**The test.** [`test_hedged_copies.py`](../tests/ingest/test_hedged_copies.py), which fails on 7deaab8c.

**The cost.** Opening a numbered channel takes a marker. A producer must open its channel again after a rotation, as the Rust producer does by itself.
