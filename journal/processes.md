# Many nodes on one host

**Decision.** `up` takes its ports in blocks from below the kernel's range for outgoing connections, and finds its nodes by
POSIX locks instead of pid files. Huge pages stay on, because an idle worker takes 13.2 MB with them and 5.9 MB without, against
a limit of 50. On a loaded host, 1,000 workers were ready in 7 s.

Figures are from a development build on a shared 32-core host.

## Ports

A dead node must come back on its old port. Asking the kernel for port 0 gives one from the range
of outgoing connections, of which a cluster opens thousands, so `up` takes ports from below that
range. A second `up` could still take a dead node's port, so each `up` claims blocks of 32 by
listening on the first port of each. That needs no shared file and no cleaning up.

`scripts/kafka` reserves ports in another way, by files, because a stopped broker has no process to hold them. The two
drew from one range and knew nothing of each other. One CI run then lost a new broker at its first start, and kept no log of it.
A broker binds about 10 s after its ports are chosen, and meanwhile other tests start clusters.

We did not see it happen by chance: 32 new Kafka clusters, started two at a time on six busy cores, all came up.
But an `up` that is steered to a reserved port takes it, and the broker exits with `Address already in use`, with the
message that CI gave. So that is the likely cause, and not a proved one. Each now has a range of its own, and the script prints the end
of the log of a node that exits. Another 57 first starts, at a load of 60 to 170, showed no other cause.

## Finding nodes

A pid file can name a process that ended long ago, and killing that pid kills a stranger. Each node
holds a POSIX lock instead, and the kernel says who holds it. This also finds a node that someone
restarted by hand. Nodes ask Linux to kill them when `up` dies, so SIGKILL leaves no orphans.

## Memory of an idle node

Private memory (`RssAnon`) four seconds after Corvane's two views were created on 8 workers:

| allocator | worker (2 threads) | router | gateway |
|---|---|---|---|
| mimalloc as it comes, with transparent huge pages | 13.2 MB | 14.8 MB | 50.4 MB |
| `MIMALLOC_ALLOW_THP=0` | 5.9 MB | 6.2 MB | 20.7 MB |

Both are well under the 50 MB that a worker may have, so we kept huge pages, expecting them to help
the join's hash tables. That gain has not been measured. On a host that is short of memory, set
the variable for `up`, and its nodes inherit it.

## Starting 1,000 workers

With the host's load at about 60, `up --workers 1000` was ready in 7 s. Two earlier tries, at loads
of 200 to 400, were given up unready after 71 s and 25 s: the gateway answered no query within 5 s.
We take that for lack of CPU, and have not proved it.
