# Binary numerics and COPY's NULL text could end a gateway

An independent tester (a model) found this.

**How it showed.** A Bind of 700 KB built 8 GB of digits, and a long NULL text a row of 4.8 GB.

**The cause.** Neither was counted as it grew.

**The fix.** Decoded parameters count against their 32 MiB as they are read. The NULL text may have 1,024 bytes.

**The test.** [`test_wire.py`](../tests/clients/test_wire.py).

**The cost.** A longer NULL text is refused with `54000`.
