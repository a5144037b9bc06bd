# An acknowledged entry that a simulated power cut lost

`power_loss_under_load_loses_nothing_acknowledged` failed once, while the host's disk was overloaded: an offset that had been acknowledged held a later entry. The test was wrong, and the log was not.

The first suspect was a recent change to the writer's reserve of disk space. But the writer replies only after `fdatasync` has succeeded, on every path.

The test cuts the power by shutting down an ext4 file system, while the server lives on. So a plain program was tried in the log's place, which appends and calls `fdatasync` on two threads, and notes when each call returns.

| in 3,077 cuts | writes that were lost though `fdatasync` succeeded |
|---|---|
| the call returned before the shutdown began | 0 |
| it returned later | 13 |

Linux can thus report success for an fsync that the shutdown interrupts. A machine without power would have sent no reply. The test now counts only the replies that came before the instant of the cut, with the same workload and timing.

Killing the server just before the cut was the other option. It would have let an fsync in progress finish, and so hidden a reply that comes too early. A model that did not write the change planted that bug, and the new test caught it.
