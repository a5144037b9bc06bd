# One partition without a leader stops the rest of a gateway's share

**This is still open.** The stream says `failing` meanwhile, and catches up once the broker is back.

**How it shows.** One tester suspected it, and another reproduced it. A topic had one copy of each partition, and one broker was down. The other partition went on being copied, until the gateway was restarted.

**The cause.** A [copier](../crates/front/connectors/src/copier.rs) asks for the offsets of all its partitions when it starts, and starts again if one does not answer.

**What was tried.** Nothing yet. It would have to start without that partition, and take it in later.

**The test.** The last in [`test_known_issues_topics.py`](../tests/test_known_issues_topics.py) is expected to fail.
