# An Arrow time beyond the calendar reads back as infinity

**How it showed.** A `date32` of 100,000,000, or a timestamp of 8.5 × 10¹⁸ microseconds, gets 200 and reads back as `infinity`. `extract` fails on such a date. NDJSON refuses a year beyond the calendar.

**The cause.** [The conversion](../crates/front/http/src/decode/convert.rs) checks only that the number fits its 32 or 64 bits.

**The fix.** Such a value gets 400.

**The test.** `test_an_arrow_time_beyond_the_calendar_is_refused` in [`test_misread_input.py`](../tests/ingest/test_misread_input.py).

**The cost.** The least and the greatest value of each column of times are found.
