# The producers changed or gave up on good records

## How it showed

The Rust producer stored NaN and the infinities as NULL, and refused a record of more than 8 MiB. The Python example was rejected for NaN. Both stopped at 413,
which short lines for a wide stream can cause.

## The cause

`serde_json` writes such numbers as `null`, and Python as bare words. Neither producer ever divided a batch.

## The fix

Both send those numbers by name, and halve a batch that gets 413. A record may be as large as a body. `serde_json::json!` still makes a NULL of NaN before
the producer sees it, which no producer can tell.

## The test

[`awkward_records.rs`](../crates/front/producer/tests/awkward_records.rs), and `test_the_python_producer_keeps_nan_and_splits_a_batch_of_wide_records` in
[`tests/sql/test_values_parameters_and_settings.py`](../tests/sql/test_values_parameters_and_settings.py).

## The cost

`Error::Rejected` gains the field `status`. Every full batch of such a stream is refused once before it is halved.
