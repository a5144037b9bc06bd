# Readers starved a recovery

**How it showed.** One worker of four was killed under 400 subscribers or 30 pollers, and nothing answered for 45 s.

**The cause and the fix.** Failed reads were sent again to every survivor, which ran them before the recovery. [Recovery under load](recovery-under-load.md) has the fix and its cost.

**The test.** [`test_recovery.py`](../tests/recovery/test_recovery.py), and the simulator's `overload` scenario.

**Checked again.** In both cases a new record showed 0.6 s after the kill.
