# Replacements and drops that hurt other readers

A tester found the first, and a trial as an on-call team the rest. Each statement was judged by the view that it named, and not by what hung on that view.

| Symptom | Cause | Fix |
|---|---|---|
| Replacing a top-N froze 8 to 10 of 12 subscriptions. | The old view's inner view was dropped at once. The lane waited for it to be whole before it looked for a successor. | Inner views retire with their view, and a lane that has failed moves its subscribers while it waits. |
| `dbt run --full-refresh` deleted another team's sink. | dbt adds `CASCADE` to every `DROP`. | That needs `FORCE` too. |
| A user could not replace its view once another's read it. | Building the reader again counted as changing it. | It does not, if the reader keeps its text and columns. |
| A replacement made a critical view normal. | It had only the statement's options. | It keeps `priority` and `replicas`. |
| A quota of 20 held three alerts. | Inner views counted. | They do not. The quota of memory still bounds them. |

Protecting only other owners' sinks was rejected, since without security everybody is one user. A notice was rejected, since it would come after the loss.
`on_error` and `history` are not kept by a replacement, because they decide which rows a view has, and its text should say that.
