# `up` moved to other ports after a crash

## How it showed
A test killed every node and ran `up` again at once. Now and then, on a loaded machine, the gateway got other ports, so its clients could not find it.

## The cause
`up` waits until no node holds its lock, and then passes over any port that is in use. But the kernel takes a killed process's lock away before it
closes its sockets. In ten kills of fifteen, a gateway's port was still taken when its lock was free, for up to 18 ms.

## The fix
A cluster that has had ports before tries one that is in use again, for up to 5 s in all (`skewproof/src/up/ports.rs`).

The tests' `Cluster.crash` also waits for every thread of every node to end, and neither it nor `kill` signals a process id that another process has taken.

## The test
`tests/operations/test_ports.py`.

## The cost
`up` starts 5 s later if another program has taken one of its ports for good.
