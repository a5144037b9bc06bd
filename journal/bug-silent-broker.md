# A broker that took connections and never answered stalled the cluster, which said that it was ready

**How it showed.** A broker accepted the nodes' connections and gave them no answers, while it served the other brokers. Every partition that it led
stalled for as long as that lasted. If it led only input partitions, `/readyz` stayed 200 although writes to those failed. So it did when a broker that
[could not be reached](bug-partial-links.md#a-broker) was needed, and could not stand aside.

**The cause.** A node that doubted a broker only tried to connect to it. And readiness looked only at the control log.

**The fix.** The node [sends a request](../crates/storage/log/src/kafka/complaints.rs) that needs no login, and complains if a second passes in silence.
A gateway is not ready while a broker that it has missed for 10 s still leads one of the log's partitions. It goes on trying the broker by itself, so it
becomes ready again even if a load balancer sends it nothing.

**The test.** [`test_kafka_silent_broker.py`](../tests/kafka_log/test_kafka_silent_broker.py) drops one broker's answers, first while it is needed and then while it is not.

**The cost.** A broker that is so overloaded that it answers nothing within a second, for two seconds on end and while the others do, now stands aside for a while.
A gateway that is not ready for this reason may still serve reads, and writes to other partitions.

**What remains.** Nothing is tried until one of the node's appends, or requests for a partition's end, has been slow. A broker that answers
this one request and no other passes for sound.

One stall lasts until the link is mended. It loses no record.

- **A silent broker while another is down,** which [`test_known_issues_brokers.py`](../tests/known_issues/test_known_issues_brokers.py) shows. If it stood aside, one copy would be in sync, and no append would be taken. It would have to stay as a follower and give up
  only the lead, which needs the reordering of replicas that [was rejected](bug-partial-links.md#a-broker) as a risk to records. Start the broker that is down.

## A broker that hangs up

**How it showed.** A proxy in front of a broker ended each connection at once. The broker's partitions stalled, and `/readyz` stayed 200.

**The cause.** Hanging up counted as an answer, for the sake of TLS.

**The fix.** A node insists on one byte, unless its `security.protocol` names TLS. The test is in [`test_kafka_broker_faults.py`](../tests/topics/test_kafka_broker_faults.py).

**The cost.** A broker that drops a node's new connections for being over `max.connections.per.ip` is now treated like one that refuses them.

## A broker that hangs up on nodes that use TLS

**The cause.** A sound proxy that ends TLS may hang up on the plain request, and must not be accused. So no broker that hung up was.

**The fix.** Such a node now [shakes hands](../crates/front/security/src/probe.rs) and sends its request inside. It does not check the broker's certificate for this, since it sends no secret and reads nothing but the fact of an answer.
A listener that refuses the handshake with a reason counts as answering. The tests are unit tests there and in [`complaints.rs`](../crates/storage/log/src/kafka/complaints.rs), since the usual build lacks TLS to Kafka.

**The cost.** Each try is a full handshake, which gets a second of its own. At first the try had no certificate to show, so a listener that asked for one passed, whatever was behind it.
It now shows the one in the node's Kafka settings. Only a plain PEM key can be read, so with an encrypted one or a keystore such a listener still passes.
