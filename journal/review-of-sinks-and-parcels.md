# A review of sinks, and of processes with several workers

A reader who wrote neither looked for ways to lose a change or to give a wrong answer.

## What was found

**A sink sent its view twice, if the view had been too large for a while.** Past 64 MiB a gateway forgets the rows that it has seen, but the sender still took its steps to lead on from the journal.
Once the view had shrunk, every row was added again, and those that had gone meanwhile were never removed. No gap was announced.
The sender now compares the new rows with the journal's. `test_a_view_that_was_too_large_for_a_while_is_not_sent_twice` in [`test_sinks.py`](../tests/sinks/test_sinks.py) failed without that.

## What was only read

- **Sinks:** two senders at once, a version that is half saved, a summary that is half written, and progress that is saved late. Nothing was found.
  If versions go unseen and their net change is empty, no gap is announced, but the changes still add up.
- **Parcels:** the holding of frames and calls, resending, and the gathering of replies. Replies are gathered by the parcel's number alone, which is safe because each process starts its numbers at a random 64-bit value.
- **Rows that share one buffer,** with failed and empty choices among them, and the collapsing of huge pages. Nothing was found.

The coordinator's changes for processes were not read.
