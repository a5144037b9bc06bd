# Another account could plant a note, or a link in its place

## How it showed
A node without `--dir` used a folder in the temporary directory, whoever had made it. A note there halted the cluster, and a link there had the
node overwrite the embedded log's label.

## The cause
Nothing checked who owned the folder or the file, and both the note and the lock file were opened through links.

## The fix
A default folder, for a node's files or for checkpoints, must be the account's own, no link, and closed to others' writes. In any folder, the
note and the lock file are opened without following a link, and a note that belongs to a stranger is refused. The node then does not start.

## The test
In `tests/recovery/test_identity.py`: `test_a_default_folder_that_another_account_could_have_made_is_refused` and
`test_no_link_is_followed_and_no_note_of_an_earlier_build_is_overwritten`.

## The cost
An account that makes the default folder first keeps that one node from starting, until it is given a `--dir`.
