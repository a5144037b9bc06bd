# Four records that were not saved as they were given

A tester (a model) found each. The tests are in [`test_loading_again.py`](../tests/ingest/test_loading_again.py) and [`test_paths_into_texts.py`](../tests/ingest/test_paths_into_texts.py), and were seen to fail on 0.2.0.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| `load` stored pandas's year 2027 as 57, though HTTP refuses it. | It built each batch again without its fields' metadata, which names an extension type. | The metadata stays. | None. |
| After `TRUNCATE`, `load` said that the rows "were there already". | A file's producer is named by its bytes, and a producer's numbers outlive a table's rows. | A dry run says whether records replace rows by key. If so, each load is a new producer. | An interrupted load into a table starts again, and an old file overwrites later edits. |
| A file was loaded with `--empty-rows skip` and then `keep`, and its last records counted twice. | The option moved the records' numbers under one producer. | Other rows are always numbered as with `skip`. Empty ones come last, from a producer of their own. | With `keep`, a file is checked twice. One that 0.2.0 loaded with `keep` has other numbers. |
| A path's column was NULL, though its field was inside a text of JSON or a list. | The check for that was made only for flat formats, and only in a JSONB that held an object. | It also looks into texts, strings and lists. JSON has it made once a column has taken such a value. | That text is parsed if a path's column is NULL. |

For tables, failing whenever records are repeats would have made a load unsafe to run again. A flag to force it would have left the default wrong.
For empty rows, putting the option into the producer's name would have counted the whole file twice.
