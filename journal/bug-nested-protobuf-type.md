# A Protobuf type that was nested after a map was read as its neighbour

Found by an independent tester (a model).

**How it showed.** Job 77, cpu 4 and memory 64 were stored as NULL, 77 and 4.

**Cause.** A message names its type by position. Serializers that work from a descriptor count each map's hidden entry type, as the gateway did. Those that work from the schema's text do not.

**Fix.** Both counts are followed. If they lead to two types, the message is read by the one that has all its fields. It is rejected if both do, or neither. Using only the text's count would have misread Python's messages instead.

**Test.** [`registered/tests.rs`](../crates/front/connectors/src/registered/tests.rs).

**Cost.** Such a message is decoded twice. One that fits both types is rejected even if the old count was right for it.
