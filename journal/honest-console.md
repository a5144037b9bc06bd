# A console that does not mislead

## The problem

Tried as a new user would, the demo opened on a table, ranked by its timestamp: eight equal bars labelled "1800T". Worse, the badge said Live for a feed that had stopped, a worker that had been dead for half a minute,
and a view whose reads all failed. It was computed from staleness and from topics alone, and an idle cluster is perfectly fresh.

## Decisions

**The badge is the first of an ordered list of conditions, and Live is only what is left.** Each condition has a browser test that brings it about on the real demo, mostly by pausing a process.

**When has a feed stopped?** One limit cannot serve both a feed of 100,000 records a second and a table that somebody fills by hand. Ten seconds would make every tutorial look broken, and five minutes is useless at night.
The cluster keeps a rate for only ten seconds, so a page that opens later cannot know how busy a stream was. We use ten seconds if a source has had 10,000 records or was seen flowing, and five minutes otherwise.
The badge says "No input", which is a fact under either limit. A large table that is loaded once a day will show it too.

**Who remembers a dead node?** The coordinator forgot one after 30 s. Remembering in the page would not help the engineer who opens it after being paged. Keeping it in the control log would survive every restart, but adds a stored format for a display.
So each coordinator keeps a list of names for a day. Only workers can be drained, so a router that was removed on purpose is listed too, and a button hides it.

**Where do names come from?** Ids are scattered 64-bit numbers. Adding names to the demo's view would have changed the benchmark's query, and helped no other view. So the page looks a key up in the one source table that has it as its primary key.
That goes by the column's name, and shows nothing if two tables qualify.

**Bars are left out when they would all look the same.** The top maxima of a large fleet differ in the third digit. Starting the axis above zero would have made noise look like a finding.

## What looking at it found

The tests passed before we had looked at a screenshot. Looking found two more faults: the grid said "No input" for its first second, and the whole id, which one needs in order to copy it, was cut off.
