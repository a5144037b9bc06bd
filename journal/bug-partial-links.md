# A node that reaches only some of its peers stalls the cluster

**This is not fixed, and no fix has been tried.** No answer is wrong, and no record is lost.

**How it shows.** Each of these lasts as long as the links are cut, while `skewproof.nodes` shows every node as up and healthy ones are to spare.

| case | the cut | what stops |
|---|---|---|
| `router` | One of two routers reaches only one of four workers. | Every view. Input is refused after 3 s. |
| `gateway` | A gateway cannot reach one worker. | That gateway's reads of the worker's cells. |
| `worker` | A worker cannot reach the gateways. | Every gateway's reads of its cells. `/readyz` stays 200. |
| `drain` | No other worker reaches one worker. | Draining a third, which needs a migration. Views stay fresh. |
| `broker` | Only the other brokers reach one broker. | Every partition that it leads, and with the control partition everything. |

**The cause.** The coordinator [replaces](../crates/cluster/coordinator/src/membership.rs) a node that is silent, that falls behind while others move on, or that reaches no worker at all.
Nodes do not report which peers they fail to reach, so nothing says which end of a bad link to give up. Kafka keeps a leader that its followers can reach.

**The test.** The five cases of [`test_known_issues_links.py`](../tests/test_known_issues_links.py), which are expected to fail.

**Until then,** mend the link, or stop the node at one end of it.
