# Beside a full disk, long reads never ended

**Who found it.** A tester (a model).

**How it showed.** One worker of three had a full disk, and 50 MiB of frozen rows that only the store had. A scan that takes 2.6 s failed after 60 s, and a new top-N had no first answer in 130 s.

**The cause.** A read that met bytes which only the store has was given up, and started again when 16 KiB of them had come. After a recovery that ends, since the disk gets a copy. With a full disk it never does, and a read that needs more than the cache's 16 MiB starts again for ever.

**The fix.** While the disk is full, a read pauses for the store as it does for the disk. After a second in vain it is given up, and none pauses again until the store has answered.

**The cost.** The cell's next version waits for such a read's step, and so for the store.

**The test.** `beside_a_full_disk_a_computation_pauses_for_the_store_unless_that_is_silent`, in [`waiting.rs`](../crates/cluster/transfer/src/shelf/waiting.rs). It was seen to fail without the pause.
