# A store that was out of date for a moment cost every view

## How it showed
A cluster whose input had been trimmed was started on an old snapshot of its checkpoint folder. Within a second it discarded every checkpoint as beyond repair, and
putting the right folder back did not help. The same happened when every object read as an error page.

## The cause
A blob counted as lost if two of its objects were missing or wrong in two reads, and the store had anything at all under the marker's name. An old snapshot has a marker too.

## The fix
- The marker's text is checked, and it names the version up to which the store has been given checkpoints. Only a marker that is as recent as a blob proves it lost.
- The leader [brings the marker up to date](../crates/cluster/coordinator/src/storage/marker.rs) only in a store that was given the archives, and some kept checkpoint of every view that has a verified one. So a store that has lost
  only its last writes is accepted, and the checkpoint before them is used.
- The marker does not go back when checkpoints are discarded. At first it did, and seed 22 of the simulator's `expiry` waited for ever for a lost one.
- A store on several servers is as recent as its oldest marker, and has none if one server's is not intact. At first their bytes were compared, so an error page that sorted after the marker's text went unnoticed.
- The same two objects must be lost in nine reads, between two reads of the marker.

## The test
`tests/storage/test_misleading_store.py`, and `crates/storage/checkpoint/tests/doubt.rs`.

## The cost
The marker is written again after each checkpoint. An earlier build's marker is still read. If an old snapshot is all that is left, recoveries that need trimmed input
wait until an operator [accepts the loss](../docs/operating/checkpoints.md#when-the-store-fails). A store that gives wrong answers for a blob in nine reads, and right ones for the marker, is still believed:
it cannot be told from one that has lost the blob.
