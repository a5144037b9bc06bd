# A moved key that was written as a decimal kept its older row

Found by an independent tester (a model).

**How it showed.** About a fifth of the rows of a grown topic were stale, with no reject.

**Cause.** The copier typed keys with SQL's parser, which refuses `7e0` for a BIGINT, and did not order a change whose key it could not type.

**Fix.** Such a key is read by the decoder that reads the record.

**Test.** `test_a_moved_key_that_is_written_with_an_exponent_keeps_its_newer_row`. The tester's script fails no longer on real processes.

**Cost.** One more small decoding for each such key.
