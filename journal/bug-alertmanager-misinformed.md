# Alertmanager lost resolutions and alerts

**Found** by a tester (a model) who played an on-call team, with Alertmanager 0.25.

| How it showed | Cause | Fix |
|---|---|---|
| After a clean restart of Alertmanager, a host's next incident paged nobody. | A resolution was sent once, and Alertmanager had not yet passed it on. | Resolutions are repeated for 15 minutes, as by Prometheus. |
| With a clock 20 ms fast, every resolution was ignored. With one ten minutes slow, the first request ended every alert. | An end in Alertmanager's future means "firing". The pager corrected its clock only past 10 s, and only after a first request. | It asks for the `Date` with an empty list first, goes by the last one heard, and dates an end a second before that. |
| An Alertmanager that took 2.2 s to answer was never told again after a restart. | Versions were noted only between requests, so a slow one looked like being cut off. | One task of the gateway notes them. |
| A successor that could not read the journal let alerts expire. | It knew only what the journal said. | It takes on what Alertmanager lists from its sink. |
| A new label, or a column's that became fixed, resolved a live alert. | Two entries could stand for one set of labels. | There is one desired state, by all labels. |
| A proxy's limit on size could starve later alerts. This was a lead, and not seen. | Each attempt began with the same 256 alerts. | News goes first, then what has waited longest, and a refused request is halved. |

## Decisions

**Whose alert is it?** Two sinks, or a sink and a rule of Prometheus, may share an `alertname`, and a successor must not resolve the other's. A label would change which alert it is, and an annotation would show in every page. So a sink marks its alerts by their `generatorURL`, which was empty.

**Repeating a resolution is dangerous.** A gateway that wakes would resolve the next incident, which its successor has raised. So unless it is in touch, has caught up and is reading its view, it repeats a resolution only if Alertmanager does not list that alert.

**Cost.** Each resolved alert is sent 60 more times. In a group that has other alerts, Alertmanager may mention a resolution twice, as it does for Prometheus. That cannot be had otherwise: it does not say whether it has passed one on.

## What remains, and why

If no gateway runs for five minutes, Alertmanager resolves every alert. It stores none, so an alert lives only as long as its last message said. A longer life would only move the limit, and would leave the alerts of a dropped sink, or of a cluster that is gone, firing for as long.
Prometheus's alerts live for four minutes.

The tests are in [`pager_tests.rs`](../crates/cluster/gateway/src/sinks/pager_tests.rs), against a model of Alertmanager with clocks up to a day apart, and in [`test_pages_through_faults.py`](../tests/sinks/test_pages_through_faults.py). One there gives the same series to a rule of Prometheus and to a sink.
