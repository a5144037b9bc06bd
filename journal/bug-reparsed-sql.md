# Quotes changed when a query was printed and parsed again

## How it showed

In a view with an outer join or a subquery, `'a''''b'` lost a quote, and the view gave other rows. After `SUBSCRIBE` or `COPY`, the inside of a quoted name
became SQL. After `SUBSCRIBE` it also escaped the parser's limits, so 226 bytes kept a core busy long after their sender had left.

## The cause

The parser's printer takes a quote to be escaped already if it follows a backslash or another quote.

## The fix

Every text passes through `tokens.rs`. It turns such a string into an equal `E'...'` string, which is printed faithfully, and refuses such a name.
`SUBSCRIBE name` now parses under the same limits as all other text.

## The test

`test_a_name_that_would_be_misprinted_is_refused`, and the last two cases of `test_a_view_agrees_with_postgresql`, in [`tests/sql/test_values_parameters_and_settings.py`](../tests/sql/test_values_parameters_and_settings.py).

## The cost

Those names, which PostgreSQL accepts, are refused, in stored definitions too.
