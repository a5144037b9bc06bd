# Another account could empty a file through `scripts/kafka`, and anyone could order a recovery

**How it showed.** An account that made `skewproof-ports-UID` in the temporary folder first, with a link named `lock` in it, had the link's target
emptied. And whoever reached a guard's port could post `/recover/N`, after which the guard no longer waited for node N's disk.

**The cause.** The script did not ask whose folder it was, and the guard did not ask who gave the order.

**The fix.** The folder must be the account's own and no link, and the lock is opened without following links or truncating. `recover` holds a lock on
a file in a survivor's private folder while it runs. A guard obeys only if it sees that lock, or another survivor's guard says that it does (`Orders.java`).

**The tests.** `reserving_ports_follows_no_link_in_the_temporary_folder` and `a_stranger_cannot_order_a_recovery`, in `kafka_controllers.rs`.

**The cost.** `recover` must be run on a survivor, as the documents already said. Guards answer `GET /order/N`. An account that takes the folder's name
can still stop `create` until `TMPDIR` is set. Kafka's ports and the guards' answers to each other remain unauthenticated, and need a private network.
