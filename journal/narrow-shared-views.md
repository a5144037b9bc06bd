# Narrow shared views

## The problem

A shared view dropped its views' conditions, and so worked on every record. Three faults came from the rows that no view selected.
They [had a critical view's input refused](bug-critical-shared-view.md), and they [kept views waiting for a stuck join](bug-stuck-shared-view.md).
And eight views of one machine each cost as much as a view of all machines, although the routers' sieve makes each nearly free by itself.

## The options

| design | verdict |
|---|---|
| Give each view cells of its own | That was the old cure. It copies any input that has no condition, takes a replay of the whole log, and ends the sharing for good. |
| Set unselected rows aside, and join them when a view asks | It bounds the time, but not the memory, and needs a new kind of state in every cell. |
| Always list the views' constants | Simplest. But each new constant would need a build, and could not have its past once the log is trimmed. |
| Add a constant to running cells | It would need a build that fills existing cells, and a filter that changes with the version. |
| Start wide, and narrow on evidence | Chosen. Only this was built. |

The narrow view inherits the wide one's checkpoints, so its build does not grow with the log. The wide one answers meanwhile. A wrong guess therefore costs one build, and the leader can act after 0.75 s whatever the log's length.

A critical shared view starts narrow if it can always be built again. On evidence alone, input would be refused until the narrow one was ready.

Size alone does not narrow a view that has an input without a condition, since later views would each copy that input. Nor does it narrow one that outlasts its retention, since later views could not get their past.

## What it costs

A further view with a new constant is no longer ready at once. And a shared view that is stuck on rows which one of its views does select still holds up the others until it is given up.

## Wrong guesses

Changing the views' provider is not enough to free their readers. A read that is already waiting at the stuck cell goes on waiting, so the wide view is suspended once its views have left.
