# A backfill let a moved key's older change win

Found by an independent tester (a model).

**How it showed.** After 20,000 messages with old timestamps, a late, older change replaced the newer row.

**Cause.** What the copier had forgotten was dated by the partition's last message.

**Fix.** Only a timestamp in the future is capped like that. A restart lowers the bound only if the remembered messages include the latest.

**Test.** The unit tests in `recent.rs`. The tester's script fails no longer on real processes.

**Cost.** More late changes may be rejected after a backfill.
