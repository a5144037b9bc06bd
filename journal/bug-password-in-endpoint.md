# A password in an S3 endpoint reached the logs

**How it showed.** With `endpoint=http://user:password@host` in the store's settings, every error of the store put the password in the logs of coordinators, routers and workers.

**The cause.** The S3 client's errors quote the address of the request.

**The fix.** A node refuses such an endpoint when it starts, without quoting it.

**The test.** `test_a_password_in_an_s3_endpoint_is_refused_unquoted` in [`test_hostile_owners.py`](../tests/security/test_hostile_owners.py).

**The cost.** Such a setting must be changed before an upgrade.
