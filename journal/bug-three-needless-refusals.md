# Three valid inputs were refused

**Who found them.** A tester (a model), who retold other engines' reports.

| What was refused | The cause | The fix | The test |
|---|---|---|---|
| An Arrow or Parquet decimal with a fraction, for a double | Only whole numbers were converted. | [It is rounded](../crates/front/http/src/decode/exact.rs), as its digits would be. | [`test_saved_frames.py`](../tests/ingest/test_saved_frames.py) |
| `COPY` with `HEADER on` or `HEADER MATCH`, as syntax errors | The parser knows only `TRUE` and `FALSE`. | [Each boolean is respelt](../crates/language/sql/src/tokens.rs), and `MATCH` is refused by name. | [`test_copy_header.py`](../tests/sql/test_copy_header.py) |
| `extract(epoch FROM now() - at) > 2.5` in a view | The constant had to be whole seconds. | [It may be whole microseconds](../crates/language/sql/src/lower/clock.rs). | `CLOCKS` in [`test_alert_queries.py`](../tests/sql/test_alert_queries.py) |

Each test fails on 7deaab8c. The fixes cost nothing for other input.
