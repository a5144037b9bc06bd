# A late drop removed somebody else's view

**How it showed.** A gateway was paused during a `CREATE` that was refused. Meanwhile another user made a good view of that name. The gateway then cleaned up, and dropped it.
Likewise, a `DROP` without `FORCE` that was delayed on its way to the log removed a newer view that could not be built again.

**The cause.** Cleaning up logged a `DROP` by name. The need for `FORCE` was checked only by the gateway, before it logged the statement.

**The fix.** Cleaning up logs `Discard` with the view's id. It does nothing unless that very view is still broken or failed, and nobody is replacing it. If the view has to stay,
the `CREATE` answers 08007. The need for `FORCE` is checked again when the log applies a `DROP`.

**The test.** The last two in `tests/recovery/test_late_gateways.py`.

**The cost.** The control log has a new command, and so a new format number.
