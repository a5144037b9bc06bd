# Clients that go around a sick gateway

**The problem.** The Rust producer left a gateway only after a second of silence and a further second in which `/healthz` did not answer. So a paused gateway made *other* gateways' dashboards 2.3 s stale,
a flapping one 3.6 s, since it was trusted again at once, and a slow one was never left.

## Producers

A batch whose answer is 250 ms late is also sent to another gateway. Numbers make that safe: whichever copy comes second is discarded. This deleted the probing of `/healthz`.

The danger is a stall of the log, in which every batch is late and hedges would double the traffic. A budget of hedges was the first idea, but one that is large enough for a lost gateway at the full feed
is also large enough to hurt. Instead a batch goes only to a gateway that is expected to answer three times sooner than the batch has already waited, going by that gateway's oldest waiting batch and its recent answers.
In a common stall all wait equally long, so only an idle gateway gets a hedge, and then it is waiting too.

A gateway that loses is avoided for a second, and that doubles up to a minute. At most half are avoided at a time. `skewproof load` does not hedge, because it reports duplicates to its user.

The Python producer has one request in flight, so it has no peers' times to go by. It doubles its patience whenever a hedge did not help, and stays with the gateway that won.
Its attempts run in threads, because a paused gateway blocks a large `send` and a lost machine blocks `connect`, which waiting on sockets alone would not cover.

## Subscribers

A paused gateway froze its dashboards silently for as long as it was paused, since its kernel answers keepalives. Now half a second without a version opens the query on another gateway.
A version means the same everywhere, so moving is safe at any snapshot that is no older than what was shown. At an equal version the reader is not even told.

Beats from the gateway were considered, to tell its sickness from a stall of the view, in which every subscriber now opens a second subscription. But a gateway that is cut off from the workers would go on beating.
The patience doubles instead, and the second subscription is closed as soon as the first is prompt again.

The console does the same, and races its requests for the status too. A browser lets it read from another origin only if that origin and the page's own policy both agree, so gateways are told each other's addresses.
Taking those from heartbeats would need no flag, but a node does not know the name by which browsers reach it, and a wrong guess would be trusted with tokens.

**A mistake.** At first every Python hedge counted as an attempt that might have been saved. A bad batch whose rejection took over 250 ms then stayed pending for ever, and blocked the good ones behind it.
An independent tester found that. A rejection now waits for the other copies' answers.
