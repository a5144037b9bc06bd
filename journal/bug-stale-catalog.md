# A gateway that lagged judged requests by its old catalog

**How it showed.** After a `CREATE` had returned elsewhere, a gateway gave 400 for a good request, on which producers stop. It also saved records for `"S"` in `s`.

**The cause.** The catalog was refreshed only if a name was not found at all.

**The fix.** The cached catalog is used only for records that fit a stream of exactly that name, and saving those confirms the stream. Every rejection, every empty request
and every name that matches only in lower case waits for a marker first.

A third form, in which a new view was read by the wrong evaluator, was already cured: a SQL statement is bound to its marker's catalog (`Reading::bind`).

**The test.** The first three in `tests/recovery/test_late_gateways.py`. The third is for the form that was already cured.

**The cost.** Those requests take one more round trip through the control log, and get 503 while it is out of reach.
