# Many connections' prepared statements can fill a gateway's memory

**This is open.**

## How it shows

Any user who can log in prepares a statement of 2 MB on each of eight connections. Each syntax tree takes some hundreds of megabytes, and the gateway passes 2 GB.

## The cause

Statements, portals and half-received messages are limited for each connection, and nothing counts their sum.

## What was considered

No fix has been built. A pool for the whole gateway needs to know what a tree takes, which is from one to two hundred times its text. Charging the worst case would refuse drivers
that cache hundreds of ordinary statements on each of hundreds of connections. The parser would have to report its count of tokens, and a statement would have to keep its charge.

Until then, `--max-connections` for a user bounds what that user can take.

## The test

[`test_known_issues_sessions.py`](../tests/test_known_issues_sessions.py), which is expected to fail.
