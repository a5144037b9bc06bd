# Any client could keep a secured broker out of service

**How it showed.** Brokers asked for passwords and had an authorizer. A client that had not logged in, or one that had no rights to the log, sent
[complaints](bug-partial-links.md#a-broker) of a broker, which stood aside for as long as they went on. New entries were then on two disks.

**The cause.** The guard noted a complaint before Kafka had looked at who sent it.

**The fix.** [`Accusers.java`](../deploy/kafka/guard/Accusers.java). If any of the broker's listeners asks for a login, the client must have logged in. If there is an authorizer,
it must be allowed to write to a log's topic. The controller's port hears no complaints. On brokers with neither, anybody is still heard, but may as well delete the topics.

**The test.** [`test_kafka_accusers.py`](../tests/security/test_kafka_accusers.py) has a stranger, another tenant and the log's own user each accuse a broker.

**The cost.** Nodes that use a listener without a login are not heard if the brokers have another with one. A broker that they cannot reach then stalls them until the link is mended.
