# After a second lifted halt, a stream's records were acknowledged and discarded

**Who found it.** A tester (a model).

**How it showed.** The control log was set back and the halt lifted. A column was renamed, and the log was set back to the same copy and lifted again. All of the next 100 records got 200, and none counted.

**The cause.** A lift skips 65,536 epochs of [fences](fences.md). Both lifts started from one copy, so the second reached the same epoch as the first, and the renaming's fence in the input was above it. Routers turned every request away, and gateways knew of no fence to ask about.

**The fix.** A lift already reads the input for the ids and slots of lost definitions. It now takes their fences too, and the control log notes them as if they had just been announced.

**The test.** `test_records_count_although_the_input_has_the_fence_of_a_lost_renaming`, in [`test_lost_definitions.py`](../tests/recovery/test_lost_definitions.py). It was seen to fail without the fix.
