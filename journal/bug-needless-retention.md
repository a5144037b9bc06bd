# Constant rows needed trimmed input, and a shorter retention freed nothing

## How it showed

Independent testers (models) found both. Once a stream had been trimmed, a view with a recent range was refused if it also had `VALUES`.
And when a retention was cut from a day to a minute, records that were already older stayed for another minute.

## The cause

Constant rows come from an inner view that reads the stream with the filter `false`. That counted as needing every record.

A record's age is known only from trim points, which were an eighth of the shortest retention apart.

## The fix

An input whose filter is a constant other than true needs no record (`View::effective_inputs`).

Trim points are taken every ten seconds. Beyond 32, the one that goes is closest to its neighbours in proportion to its age, up to a quarter of the oldest one's.
While no stream or table can be trimmed, none are kept, so the records before a cluster's very first retention stay for one length of it.

## The test

`test_constant_rows_beside_a_range_need_no_trimmed_record` in `tests/storage/test_future_records.py`, and `a_retention_that_is_shortened_to_any_length_finds_a_trim_point_of_about_that_age` in `retention.rs`.

## The cost

A cluster without tables keeps up to 32 sets of partition states in the store, where it kept about 9, and trims more often.
