# A secured cluster's Kafka was open to its network

**How it showed.** The manual said so: `--credentials` closed every port but those of `scripts/kafka`. Whoever reached a broker could read or forge every record, and a guard handed out whole partitions.

**The fix.** With `--credentials`, the script has brokers and controllers demand a node's certificate, and [the guard](../deploy/kafka/guard/Tls.java) does the same with Kafka's own keys. Nodes use theirs for any brokers beyond loopback.
Without credentials, both refuse to go beyond loopback unless the operator waives that.

Hosts' names are not checked, as between nodes: the authority signs only nodes, and those trust each other. SCRAM would have needed a second secret, and a way to give it to controllers before they have a log.
On loopback, nodes keep to plain connections unless `--kafka-settings` says otherwise, so that `scripts/kafka start` and `up --credentials` work together as before.

**The test.** [`test_secured_brokers.py`](../tests/security/test_secured_brokers.py). The fault scenarios still run on open brokers.

**The cost.** A deployment must stop once to be secured. Brokers that use TLS cannot send from the page cache, and that cost was not measured.

**A neighbour.** A node now warns each day in the last 60 of its certificate.
