# Rows that freeze

**Decision.** Single rows freeze, inputs and finished rows alike, into immutable segments of our own packing. A write thaws the rows that its join will touch, and a read thaws nothing.

## The problem

`task_peaks` on `lifecycle` takes about 200 bytes a task, and gains 140,000 tasks a second. A batch task gets no write after 80 s, so nearly all of that memory holds rows that will never change.
But any of them may: records come late, and old jobs turn hot again.

## What freezes

Only the last of these was built. The others were ruled out on paper.

| Unit | For | Against |
|---|---|---|
| Pages of rows, as virtual memory | Row numbers stay, so no reader or join changes. | The hash indexes alone take about 40 bytes a task. One machine's rows lie on 4,000 different pages. A table's popular keys keep every page hot. |
| A group, such as a job, which thaws by being joined again | A checkpoint needs only inputs and segments. | An old job has 20 million tasks, and its first new record would thaw them all. Not every view has such a key. |
| Layers that are merged on reading, as in an LSM tree | A write to one table reads nothing. | A join must read its other side anyway, and a maximum that can fall needs all its terms. Every read would pay for the merge. |
| **Single rows, each in one place** | The joins stay as they are. A late reading thaws three rows. | Readers know entries by number, and an entry that moves changes it. Each new key must be sought in every segment's filter. |

A move is shown to readers as an entry that vanishes and another that appears, in one version. Subscriptions already handled both. Views on views did not:
a router keeps the last part that it is told of, so the cell now pairs the two ids by key.
