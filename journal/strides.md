# Strides: many ordinary views beside a critical one

## The problem

At a tenth of the feed, 150 varied views left the critical view 46 s stale, and 2,000 empty views took 5.9 cores. Every view paid at every version in every role, and overload fed itself:

- A deferred view decoded the input again by itself, and stayed deferred for as long as it was behind.
- Each lagging view's subscriber pinned a version in all views, and each pin has its own copy of changed rows.
- Each dependent asked its sources at every version, and each cut listed every dependent.
- Questions about one view, such as whether it is urgent, took a pass over all views.

## The options

| design | verdict |
|---|---|
| Cut less often | It is simplest, but makes the critical view as stale as the others. |
| Keep every version, but wake a cell only when it has rows or a reader | It helps only idle views. A view with a few rows in each version still pays for 50 routings, seals and rounds a second. |
| A pace for each view | A transaction needs one version of all views, and a dependent needs its sources' versions. Cuts would have to name every view. |
| Two classes of version for the whole cluster | Chosen. A cut lists the few prompt views, and no state is kept for the others. |

Only the last was built. Within it:

- **Late rows have a call of their own.** In the frame of the full version, routing thousands of views would hold up the critical view at each stride.
  The existing deferred rows are lost with their router, and their view is then built again, which is no way to treat 4,000 views. So cuts say how far late rows have been delivered, and a new router routes those strides again.
- **The records are indexed, and not the filters.** Sorting each tested column of a batch serves equalities, lists and ranges alike, keeps no state, and needs no upkeep when views come and go.
- **A router sheds by a deadline.** It routes the cheapest views first, and defers what is left after 2 s. The cost model that frames use has an exemption for negligible views, which 4,000 of them would pass four times over.
- **Quiet dependents are known from the control log.** Cuts name the streams that have records. Having workers report which cells changed would also cover filters that match nothing, but needs a watermark for each level of views.
- **Pins name their view**, up to 16 for a version. Beyond that they are a filter of 4,096 bits, since every frame repeats the list.
  At first such a pin was for all ordinary views. Hundreds of lagging views then pinned dozens of versions in all the others.

## What it costs

A transaction on a busy cluster waits up to 0.64 s for a full version, even if it then reads only a critical view. A gateway holds every version since the last full one, so a critical view keeps undo records for up to twice as many.
A view with inner views takes about two strides for each level to be built.

## What has been measured

Little, and only with a debug build on a busy host. No target for many views has been shown to be met.

- 1,339 empty views, half with a subquery, took 1.13 cores while idle. That was before the last quadratic question was removed.
- With 1,000 varied views at 20,000 events a second for 22 s, answers were exact and no input was refused. But the critical view's p99 was 2.7 s, and the median team view's was 29 s.
  About 40% of the time went to a pass over all views for each request of input. That has been removed, and the run has not been repeated.

[Later runs](thousands-of-views.md) were at full size.

## Wrong guesses

- Beside a critical view, only the prompt views set the pace. If all of a worker's were stuck, no version was cut again. The others now set it in that case, as they do without strides.
- The index of a layout was reset only when the layout was cloned. One that was changed in place kept a stale index, and the simulator's audit disagreed with the nodes on seed 37 of the first 40.
- After the two known quadratic questions were gone, 30% of an idle cluster's time was still in a third, `ReshapeDelay::workers`. Only the profile showed it.
