# The Python client lost unfinished writes

Found by an independent tester (a model).

**How it showed.** An interrupt during encoding left nothing pending. Pending records changed with the caller's frame. A list as a record, or a rejected retry, made later records be discarded as repeats. A paused gateway outlasted the patience.

**Cause.** Records became pending only after encoding, and were not copied. The client assumed that a bad value had been bad for every attempt, and always waited 70 s for an answer.

**Fix.** `send` queues its records before it passes an interrupt on, batches own their bytes, and a record must be a mapping. Records stay pending after any attempt that was sent and not answered. The patience bounds each attempt, down to 10 s.

The first fix read the source again after any error, which queued a part of it, as a second tester (a model) found. A source is now read once, and only an interrupt queues anything. Reading on after an interrupt inside the source then lost one record, as a third tester (a model) found. That case queues nothing, and logs a warning.

**Test.** `test_python_client.py` has a test for each. The tester's five scripts failed before and pass now.

**Cost.** One more copy of each table.
