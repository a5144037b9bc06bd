# The console showed four untrue things

**Found by** an independent tester (a model), in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A new page said Live although the main feed had stopped, if another source still had a trickle. | Only a page that had watched a stream flow could miss it. | A view's largest source counts as flowing, if it is a stream of 10,000 records or more. The badge waits until the sources are known. |
| `1500000000000001 AS cpu_time` was a date, so different numbers looked equal. | The page guessed a type from a column's name. | It no longer guesses. |
| A followed `ORDER BY max_cpu DESC LIMIT 1000` showed none of the top ten. | A subscription's rows have no order, so the page sorted by the first column and kept 200. | Follow runs the query again each second, and shows what Run would. |
| Find said "Nothing matches" for a key as the page had shown it. | Without a table of names, only whole keys were looked up. | The page remembers the keys that it has cut short. |

**What remains.** A new page does not notice that a smaller source has stopped, since it cannot tell that from one that rarely changes.

**Test.** [`test_console.py`](../tests/clients/test_console.py).

**Cost.** A followed query is a read each second instead of a subscription. A view whose largest stream was loaded once says No input, although its smaller ones flow.

## Smaller faults that the next tester found

| How it showed | Fix |
|---|---|
| A node that crashed and came back was never named. | An open page sees its CPU time begin again, and lists it first with the time. A page that opens later still cannot tell, since heartbeats have no start time. |
| On a phone, Find seemed to do nothing. | It scrolls to the key's rows. |
| The SQL box could not read a stream, even with security off. | It has the user's rights, as psql does. |
| The `SUM` of a `NUMERIC` without a precision could not be ranked by. | It is computed from several aggregates, and only bare ones had counted as measures. |
| Follow said "Following" while the gateway was paused, and could not be stopped. | It says how long it has waited, and has a Stop button. |
| A suspended view lagged by "0 ms", NULL looked like the text 'NULL', and nodes hid below the fold. | A dash, quotes, and a taller list with a shadow while more follows. |
