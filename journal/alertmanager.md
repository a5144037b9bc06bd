# Scraped views, and sinks that page

## The problem

A model-labelled trial as an on-call team needed a relay for both. Alertmanager answered a webhook sink with 400. The relay forgot its firing alerts when it restarted,
and one steady alert that carried its value sent 149 changes in six minutes.

## Scraping

A scrape is `SELECT *` through the path of `/v1/sql`, so it has that path's authentication, memory pools and limits. A read already waits for the newest version.
So "stale" needs no threshold of its own: the read gets nine tenths of the timeout that Prometheus sends, and fails with the reason.
That missed a cluster which makes no versions at all, so a gateway that is not ready fails the scrape too.

Taking only texts as labels was the first idea. `GROUP BY rack` with a numeric rack would then pass while it had one row, and fail on the day that it had two. So keys are labels too.
`promtool` refuses a gauge whose name ends in `_count`, which is just what `count(*)` gives. Such a metric is now untyped, instead of being renamed.

## Paging

The timers and the pager have since changed: see [the first](bug-alerts-judged-again.md) and [the second](bug-alertmanager-misinformed.md).

A webhook wants each change once, in order. Alertmanager wants the present state, again and again, and keeps none across a restart. So the sink keeps its journal, and a *pager* takes the courier's place.

| Where the timers could live | Why, or why not |
|---|---|
| In the gateway's memory | Each move of the sink would start `for` again, so a firing alert would be resolved and fire anew. |
| In a view, with `min(ts)` and the clock | A row has no time at which it appeared, and each rule would cost three more inner views. |
| In records of their own in the journal | A second sequence that two gateways could disagree about. |
| **As a function of the journal** | Chosen. It stores nothing more, except that a summary carries each alert's times. |

Four details decide whether that pages once:

- **A change carries its version's time**, and the clock is the time of the last version that is saved whole. By the time of saving, a blip that spanned a gateway's death would have lasted as long as the takeover.
- **A removal counts only when its version is whole.** A changed value is a removal and an addition, and a gateway can die between their records.
- **A successor says nothing until it has passed the version at which it began.** It starts a few versions behind its predecessor, and would otherwise fire again what that one had just resolved.
- **A successor resolves only what has fired.** Alertmanager can notify a group of a resolved alert that it never saw firing, so resolving every idle alert would have reported blips.

The pager runs outside the loop that reads the journal. The journal is a table, and is unreadable when workers are lost, which is when the alert about the sink matters most.

## What a tester then found

An independent tester (a model) broke the promises in three ways, against a real Alertmanager.

| How it showed | Cause | Fix |
|---|---|---|
| A firing alert was resolved when its own row began to fail. | A sink reads a failing view as `on_error = 'skip'` would, so the row seemed to have gone. The first test's failing row had been another host's. | The journal records when rows begin and cease to fail, and no firing alert ends in between. |
| All alerts were resolved when a replacement renamed the label's column. | Their rows now had other labels. | A row without a label's column holds the alerts in the same way. |
| A gateway that was cut off fired again what its successor had resolved. | Sinks have no lease, because a webhook can recognise a repeat. To Alertmanager, a repeat of a resolved alert is a new one. | A pager that gets no new versions asks Alertmanager first, and repeats only what that still has. Falling silent instead would let every alert expire in an outage. |

The third fix at first judged by the sink's own version, which also stands still while its view is suspended. A restarted Alertmanager was then never told again. It now judges by the cluster's newest version.

Later testers (models) found two more. A gateway whose clock was ten minutes behind never paged, since each alert had ended by Alertmanager's clock. Going by the versions' times mended that, but not a cluster whose clocks are all wrong. So a pager now sets its own clock by the `Date` of Alertmanager's answers, once they are 10 s apart, and sends everything again. Only its first request can be misdated.
And a hand-over resolved the alert about a view that still failed, since a journal that is being read again shows no trouble. That alert now ends only on knowledge too.

## What remains

- A successor repeats the resolutions of the last five minutes. In a group that still has other firing alerts, Alertmanager may list one as resolved again. Prometheus does that for fifteen.
- `SkewproofAlertsUnreliable` is in no journal, and at first lasted five minutes after its gateway's death. A successor now asks Alertmanager for it once. One that a cut-off gateway raises later expires after 90 s. Asking again and again would have the two gateways resolve and raise it in turns.
- The simulator runs the journal, but not the pager. The timers have a unit test that moves the sink at every step, and the rest is tested against Alertmanager 0.25.
