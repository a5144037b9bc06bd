# `up` took the ports that outgoing connections get on some machines

**Who found it.** A tester (a model), in a run at full size, and [an earlier check](checking-trimmed-input.md) before that.

**How it showed.** `up` ended with "Address already in use".

**The cause.** It took ports from 16,384 to 32,767, since Linux by default gives outgoing connections those above. The machines were set to give out that very range, so a node's connection could take a port before its owner listened.

**The fix.** `up` reads the kernel's range, and takes the larger stretch beside it. A cluster that has had ports keeps them, so that its clients find it. If the kernel leaves under 2,048 ports, `up` takes any.

**The test.** `a_new_cluster_takes_no_port_that_outgoing_connections_get`, in [`ports.rs`](../crates/skewproof/src/up/ports.rs). It was seen to fail with the fixed range put back.
