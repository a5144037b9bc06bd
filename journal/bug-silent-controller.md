# A broker waits 30 s for a controller that has fallen silent

**This is fixed.** No answer was wrong, and no record was lost.

**How it showed.** In the [strict run](strict-run.md) of `broker-partitions`, the broker that was also Kafka's active controller stopped accepting connections.
Its guard took it out of service within 5 s, and yet one input partition took no appends for 30 s more. The standstill was 38 s. In `mixed-links` the wait was 10 s.
CI allows 180 s, and so never noticed.

**The cause.** The followers could not reach that broker, so before it stood aside it had made itself the only replica in sync. The next leader therefore began alone,
and could take no append until the controller had added the third broker. It sent that request to the *former* controller. Kafka's broker looks up the active controller
again only when a request fails, which by default takes 30 s on an open connection, and 10 s on a new one.

**The fix.** [`server.properties`](../deploy/kafka/server.properties) sets `controller.socket.timeout.ms` to 2 s and `socket.connection.setup.timeout.ms` to 1 s. Kafka doubles
the second after each failure. Brokers that used TLS and SASL among themselves still started while they ran for only 60 ms in every 200. A running broker gets these settings at its next start.

**The test.** `scripts/test strict -- broker-partitions mixed-links`. The stall needs the broker to drop its followers before it stands aside, which it does in most runs but not all.
CI plays both scenarios too, but its limit cannot tell.

**The cost.** A request that a broker passes on to a controller that is slower than 2 s is sent again, as it already was when the controller changed. A client that creates a topic may then be told that it exists.
