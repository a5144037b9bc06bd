# `up` ended every node when its output could not be written

**How it showed.** With its output on a closed pipe or a full disk, `up` aborted at its next line, such as the news that a worker had died. The kernel then ended every node.

**The cause.** The logger reports a failed write with `eprintln!`, which panics when it fails too, and a panic aborts the process. The lines that `up` prints as it starts did the same.

**The fix.** The logger drops a line that it cannot write, in every role. `up` prints through [`output.rs`](../crates/skewproof/src/output.rs), which does so too.

**The test.** [`test_unwritable_output.py`](../tests/operations/test_unwritable_output.py) starts `up` on `/dev/full`, and kills a worker. Before, `up` aborted at once.

**The cost.** Those lines are lost without a word. An output that blocks, such as a pipe that nobody reads, still blocks its process.
