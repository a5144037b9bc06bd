# Parts of the console stayed behind

**Who found them.** A tester (a model), in a browser.

| How it showed | The cause | The fix |
|---|---|---|
| The SQL box showed old rows for as long as its gateway was paused, though the rest of the page had moved. | A query went to one gateway, with no end. | [It also goes](../crates/front/http/web/api.js) to whichever gateway the page moves to, and the first answer counts. It is not hedged by time, since it may be costly. |
| The badge said Live over a card that a forgotten pointer had frozen. | The hold had no end. | [It ends](../crates/front/http/web/show.js) once the pointer has rested for 30 s. |
| A killed gateway was left only after a second or two. | A subscription rested a second after its last attempt, and then tried the same gateway first. | One that hangs up is left at once, for the next. |

**The test.** `test_a_followed_query_leaves_a_paused_gateway_and_outlasts_a_resting_pointer` in [`test_console_moves.py`](../tests/clients/test_console_moves.py), which fails on 7deaab8c. The third fix changes only a time, and has no test.

**The cost.** A query that is under way when the page moves runs twice.
