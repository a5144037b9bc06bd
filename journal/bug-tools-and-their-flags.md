# Two tools did other than their flags said

A tester (a model) found both. Their tests are in [`test_tools_flags.py`](../tests/operations/test_tools_flags.py), and were seen to fail on 0.2.0.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| `restore`, `upgrade` and `backup` used Kafka, although a flag named an embedded log. | `SKEWPROOF_KAFKA` counted as `--kafka`, which outranks the other flags. | Beside `--dir`, `--log-dir` or `--log`, those tools ignore that variable and the prefix's, as `up` does. A node does not, since that could move a running deployment to another log. | A `--dir` on Kafka needs the flag `--kafka`. |
| After a restore, `skewproof.producers` listed some producers twice. | An attempt with `--input-partitions` had handed them over, and was ended without that flag. Only the input up to the backup's cut was checked. | Without more partitions, each must end at the cut. Otherwise the error names the flag to give. Recording the count in the first entry would have missed attempts by 0.2.0. | None. |
