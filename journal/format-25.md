# Why data of format 24 is refused

A node replays the definitions and cuts that follow the control log's last snapshot. Three fixes changed what such a replay gives: [which views are shared](bug-shared-ranges.md),
[when the log's start moves](bug-new-views-keep-log.md), and [what some subqueries mean](bug-rewritten-subqueries.md). The decisions in an older log would then name views and cells that the new build never made.

So the stored format is 25, and a log of format 24 is refused with an error that says so. Nothing in it is changed. That is the largest cost of these fixes: such a cluster must be started afresh, and fed again.
Other fixes of the same time were written to read older data, and their pages say so, but that is of no use across this change.
