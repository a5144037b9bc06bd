# Lifting a halt lost a view

**How it showed.** A tester (a model) set the control partition back by a few checkpoints while input flowed, and lifted the halt as the runbook says. A view of trimmed input never answered again, and nothing said why.

**The cause.** The entries that remained named checkpoints which had been deleted since. The new leader then deleted the store's marker, and went on from a state in which the newer checkpoints are garbage.

**The fix.** If the marker is newer than the log, the coordinator [first checks](../crates/cluster/coordinator/src/storage/lifting.rs) that each view has its input or a whole checkpoint, and that the archives are there.
Otherwise it ends with an error that names them, and changes nothing. An operator who has no backup accepts the loss in the marker, as for any other loss in the store.

Bringing the view back would have been better. But a blob's name gives neither its length nor its checksum, and only the lost entries say which blobs make a checkpoint, under which plan.
So the view still needs the lost entries or a backup.

**The test.** [`test_refused_lift.py`](../tests/recovery/test_refused_lift.py) puts the lost entries back after the refusal, and finds every row. It was seen to fail on 0.2.0.

**The cost.** Such a lift lists the store, and reads the manifests. It is also refused for a view that archives could have built again.
