# Web pages and local accounts

**Decision.** A gateway checks `Host` against a list of names and always accepts IP addresses. It refuses
whatever a browser marks as coming from another site. One setting, `--allowed-hosts`, widens both checks. Files
are made private by the umask, and old ones by closing their folder. Before, all three requests that a hostile page
can send reached the default cluster, and any local account could read a secured cluster's log.

## The problem

The default cluster has no password because it listens only on loopback. But a browser is on loopback too.
A page that points its own name at 127.0.0.1 could write records and read views, and a plain link could run a
query. Separately, the log's files had mode 644, so its port demanded a key for records that `cat` could read.

## Options for HTTP

| option | why not, or why |
|---|---|
| Always demand a token | It ends `psql` and `curl` with no set-up, which is the point of the default. |
| Allow only the address that is listened on | It breaks `0.0.0.0`, port forwards and NAT, and gains nothing: rebinding needs a name. |
| Check only `Origin` | After rebinding, `Origin` and `Host` agree, and a GET has no `Origin` at all. |
| Trust `Sec-Fetch-Site` alone | Browsers send it only to HTTPS and loopback, and it says `same-origin` after rebinding. |
| Known names for `Host`; then `Origin`, or `Referer`, or `Sec-Fetch-Site` | Chosen. |

A second setting for origins was considered. The usual case that needs one is a proxy that replaces `Host`
and passes `Origin` on, and its operator should not have to know which kind of proxy it is. So an allowed
name counts for both. `*` counts only for `Host`, because it is what people type to make an error go away.

One gap remains. A page can hide its `Referer`, and on plain HTTP to an address other than loopback its GET then
looks like `curl`'s. It cannot read the answer, and no GET changes anything.

The check runs before the router, because ingest goes round the router and would have missed a layer.

## The other ports

The SQL port reads `POST` as a length of 1.3 GB and hangs up, and the embedded log wants a greeting. The nodes'
ports seemed safe for the same reason as SQL's, but that guess was wrong: their lengths are little-endian, and
`GET ` and `PUT ` are 542 MB, under the limit of 1 GiB. A node would have buffered that much. It now wants a greeting
too. Kafka's guards speak HTTP and took a cross-site POST as an order, so they refuse a browser's headers.

## Files

A mode at each place that creates a file would be forgotten at the next such place. The umask covers them all, and
Kafka's own files too. Walking an old folder to change each file would take long on a large log, and closing the
folder has the same effect. Refusing to start in an open folder, as PostgreSQL does, would break container
volumes that belong to root, so that is a warning.
