# Alerts were judged by the wrong clock, and by the wrong rule

**Found** by a tester (a model) who played an on-call team, with real Prometheus and Alertmanager.

| How it showed | Cause |
|---|---|
| After the clocks had been a day fast for seconds, no alert with a `for` fired for a day. | Timers went by the changes' times, which never fall, against the versions' time, which had. |
| A row that could last only 8 s passed `for = '30 seconds'` across an outage. | It counted up to the first version without it. |
| Raising `keep_firing_for` paged again for resolved alerts. Raising `for` resolved a firing one. | Whether an alert fired was a function of its times and the *present* rule. |
| After 30 s without a gateway, every alert on a rate was resolved and paged again, and a rule for silent hosts paged for all. | `now()` moves on before the senders' backlog arrives. |
| An alert was resolved when its annotation passed 11 MiB. Two columns without ASCII letters became one annotation. | The row was left out, and names were spelled alike. |

## Fix

An alert is now a small machine that only steps forward, and stores whether it fires. Whatever would change how it is judged first brings it up to the version before.

- Its clock is the running time, which each footstep and each record of a paging sink now has. The trail's uptime was tried on paper: it follows the versions' time, and so stands still for up to two minutes after a correction.
- A change of the rule is a summary in the journal, with that rule. A journal of format 27 has none. It is replayed under the present rule as before, and its times are then converted by their age, once.
- A *hold* is a record too. If a view follows the clock, and its sink has not seen the cluster for 5 s, no alert fires or ends for as long as the outage, within 15 to 60 s. A timer that was pending before survives a lull within it. At first any did, and a second tester (a model) had a row page after half its `for`, because the outage itself had started the timer. A gap holds alerts in the same way.
- A sender may know only one gateway, and its loss is no outage to a sink elsewhere. So a view of samples is also held while none have come since any gateway was lost. Holding every view at each such loss would delay pages on suspicion alone, and another kind of stream may simply be quiet.
- A huge row's values are cut. Treating it as a failing row would have held all the sink's alerts for as long as it stayed.

The hold is in the journal and not in the pager, because a row that vanishes for a moment would otherwise start its `for` again, and a successor would not know.

**Cost.** After an outage, a real incident on such a view pages up to a minute later, and one that ends within the hold pages nobody. An outage no longer counts towards `for`. Editing a rule writes the view's rows once.

## Backlogs

A sender that took longer to catch up than the hold still had its alerts resolved, and paged again. This page had said that nothing tells a gateway when senders have caught up. But the samples' own times do.

A gateway that takes samples too late for a rate [says so in its heartbeat](../crates/cluster/gateway/src/sinks/backlog.rs), and a hold lasts while those of its outage keep coming, for up to five minutes.

| Option | Verdict |
|---|---|
| Hold while any sample is late | An exporter that is always minutes late would stretch every hold to its limit. |
| Hold while the lag falls | The Collector retries its batches in no order. |
| Count the view's samples again and again | That scans the whole window, just when the cluster is catching up. |
| **Hold for samples that are dated in the outage, or in as long again** | Chosen. |

A real incident can so page up to five minutes later, and the alert about the sink fires after two. [`test_pages_behind_a_backlog.py`](../tests/sinks/test_pages_behind_a_backlog.py) was seen to fail without this.

## What remains, and why

- A backlog of over five minutes' work still resolves alerts, as does one of a stream that is not of metrics. So does one sender that is cut off while others go on, which looks just like hosts that have died.
- **One failing row holds all of a sink's alerts.** A record that fails may fail before it has labels, and would have counted towards any group. So no alert is known to be unaffected, and resolving one could hide an incident. `on_error = 'skip'` says that it may.
- A pager looks only at the newest version, so an alert that fired and ended while its view lagged pages nobody. With a lag of over 30 s the alert about the sink fires. With less, the alert lasted less than Alertmanager's default `group_wait`.
  That was tried by pausing the only worker for as long as a row lasted. After 10 s nobody was told anything, and after 45 s only of the sink.

Another lead was that a gateway which dies within a version resolves the alerts whose values were changing, if that version is then given up. A test of the journal tries just that order, and it holds.

The machine's tests are in [`alerts_tests.rs`](../crates/cluster/gateway/src/sinks/alerts_tests.rs), which read the journal again after every record. Those with real programs are in [`test_pages_through_faults.py`](../tests/sinks/test_pages_through_faults.py), and were seen to fail on 0.2.0.
