# Records that were deleted from a topic came back after an outage, and a stream counted them

**How it showed.** Ten of a topic's fifteen messages were deleted with DeleteRecords, and a stream then counted the other five. After all brokers had been restarted,
the topic served all fifteen again, and the stream counted the ten as well. None was counted twice.

**The cause.** Kafka deletes only whole segments, and hides the rest by a start offset that it saves in `log-start-offset-checkpoint`. Nothing checks that file, and too high an
offset erases records, so the guard [deleted it](damaged-log.md) at each start. A copier resumes 16 offsets before where it stopped, and takes messages of a leader epoch that it has
never seen for a lost tail that has come back.

Skewproof's own log takes no harm. It is trimmed only of entries that nobody needs, they come back under their own offsets, and a node that opens the control log passes over them to a snapshot.

**The fix.** The [guard](../deploy/kafka/guard/Disk.java) keeps another topic's start offset if the copy's list of epochs starts at the same offset. Kafka moves both at each
deletion, so one damaged file cannot raise it. Brokers save it every 2 s, and not every minute.

**The test.** [`test_kafka_deleted_records.py`](../tests/test_kafka_deleted_records.py). It also plants a false start offset for another topic, which must stay whole.

**The cost.** Each broker writes one small file every 2 s.

## What remains

Deleted messages still come back if no running broker knows of the deletion, and the one that takes the lead had not saved it. That needs an outage within about 2 s of the deletion,
or of the last of a series, or a replica that was down meanwhile. Plain Kafka does the same for up to a minute. A stream that is still within 16 offsets of the start of its first epoch then counts those of earlier epochs, once.
A table applies them after the later changes, so a row can go back to an older state, unless it has a version column. [`test_known_issues_brokers.py`](../tests/test_known_issues_brokers.py) shows that.

The cure would be for a copier to save where it first began, and to pass over what comes back before that. It must then tell those from the messages of brokers that were restored
from a backup, which can lie at the same offsets. That has not been tried.
