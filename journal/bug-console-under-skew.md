# The console's lists collapsed under skew, and its counts were wrong

**Who found them.** A tester (a model), in a browser.

| How it showed | The cause | The fix |
|---|---|---|
| With one job on 120 hosts, Top jobs listed only that one. | The lists came from the view's first 100 rows. | When those have too few keys, [the next are read](../crates/front/http/web/followers.js) by a grouped query. |
| A gateway that had been restarted and then paused was counted several times. | Dead runs of a node were hidden only while one of its name lived. | The status has the run that was heard last. |
| A page that was opened as `localhost` never left its gateway. | Gateways list each other as `127.0.0.1`. | Both sides take the two for the same. |
| The version went back after a stall. | It was that of whichever gateway had answered. | It is the highest so far, unless lower ones stay fresh for 10 s, as after a restore. |
| On a phone, a chosen key's rows and the badge were off the screen, and two sums both read 123M. | Only Find scrolled, and only a tooltip had the digits. | Any chosen key scrolls, the badge is fixed, and tables have every digit of a whole number. |
| Find missed `db-1` for `db-1.prod`, and a key that was copied with its name. | It tried only whole keys. | It drops the name, and last tries beginnings. |
| "Restarted at" was when the node fell silent. A reload forgot the hot key and Follow. | The page kept the wrong time, and kept those only in memory. | The hot key is in the address. Follow is kept for the tab, so that a link never runs its sender's SQL. |

A subscription for each list would have kept the followers live. But a browser allows six connections to a host, and two pages already use them all.

**The tests.** [`test_console_under_skew.py`](../tests/clients/test_console_under_skew.py), which were seen to fail without the fixes. The time of a restart and the hot key have none.

**The cost.** A crowded list reads the view's groups, for at most a tenth of the time. So does a search that finds no whole key, once.
