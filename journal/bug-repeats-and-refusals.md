# A sink's repeats and refusals harmed other changes

**Found** by a tester (a model), with real brokers and a webhook of its own.

| How it showed | Cause | Fix |
|---|---|---|
| A consumer of a compacted topic lacked good rows, with no gap. | A repeat had the key of its first copy. Compaction kept only the repeat, which lay after later changes, so the consumer ignored it. | Each attempt has its own keys. The topic now keeps repeats for good. |
| During an outage a sink made 100 requests a second, and counted 1,624 gaps for 2. | A late change is set aside at its first refusal. Its gap has `late` too, and was set aside again and again. | Only a row is set aside. |
| After `SET`, the new address got a change that the old one had confirmed. | The sink probes a receiver with the last change that was taken, whoever took it. | The catalog numbers a sink's addresses, and the journal records from which change on each is used. |
| `Retry-After` was ignored with 400, 413 and 422. | The status was looked at first. | The header is. A date in the past now means a pause of nothing. |

Keeping the last taken change only in memory would have been less code. But after a takeover the probe would then be an empty list, which a receiver with a failing database may well accept, so its outage would set changes aside.
A hash of the address in the journal would have let any reader test guesses at a secret URL.

The tests are in [`test_takeovers.py`](../tests/sinks/test_takeovers.py), [`test_answers.py`](../tests/sinks/test_answers.py) and [`test_sink_topics.py`](../tests/sinks/test_sink_topics.py).
