# A short stall made a restarted copier ask about each partition singly

**Found by** an independent tester (a model), who was looking for the reason why CI had once failed `test_kafka_many_partitions.py`.

**How it showed.** With 120 partitions, and brokers that left one fetch unanswered for 5.5 s, a restarted copier took 82 s instead of 5.

**Cause.** `Readers::first_messages` returned what it had after 5 s, and `Lookups::together` also swallowed errors. Neither told "no answer yet"
from "the consumers disagree", so every missing partition was looked up by itself, at about ten round trips each.

**Fix.** `first_messages` now tells the three cases apart: a message, something that only a single lookup can settle, and no answer. `in_rounds` asks together again
for the unanswered, until at most four are left. Three rounds in a row with no answer are an error, on which the copier starts again.
A round that fails because an offset has been trimmed leaves only that partition to a single lookup.

**Test.** The two in [`lookups.rs`](../crates/front/connectors/src/lookups.rs), which force the rounds' order.

**Cost.** None without a stall. It was not timed.

## CI's failure was another one

CI's whole output shows that the test never reached the restart. Its own `delete_records` call ended with `_TIMED_OUT` after 60 s, and was not tried again.
A broker answers that request only once every follower has reported the new start. Why no answer came is not known, since the brokers' logs were not kept.
The request can safely be repeated, so `Topic.delete_before` now repeats it until the low watermarks are seen. The test's writes also check their delivery now.
Its limit, its load and its place in the suite are unchanged.
