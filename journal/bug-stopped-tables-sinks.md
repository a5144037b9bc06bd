# The sinks of a stopped table sent its wrong rows

**Found** by a tester (a model). A truncation had stopped a table. After `ADD COLUMN`, or a replacement of the view, a webhook got the wrong count, with no gap, while reads still failed.

**The cause.** A sink does not wait for a replaced view to become readable. It has that view's last versions retraced, and retracing knew nothing of stops.

**The fix.** It [goes on waiting](../crates/cluster/gateway/src/sinks/live.rs) while the view that has the name now is stopped, so a `RESUME` still loses nothing.
If a sound view has taken the name, nobody will accept the old one's rows. Its last versions are [then a gap](../crates/cluster/gateway/src/sinks/retrace.rs).

**The test.** [`test_stopped_sources.py`](../tests/sinks/test_stopped_sources.py), whose case without `RESUME` was seen to fail without the fix.
