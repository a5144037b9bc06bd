# The Python producer took a redirect for success

**How it showed.** One tester suspected it, and another put a proxy in front of the gateway that answered 302, as a sign-in page does. [`send_lines.py`](../examples/send_lines.py) said that it had saved 1,000 records, and had saved none.

**The cause.** Python's library follows a redirect with a GET and no body, and the 200 of that page was believed.

**The fix.** A redirect is an error, as it is for the Rust producer. Both still believe a proxy that answers the POST itself with 200.

**The test.** The last in [`test_producers.py`](../tests/ingest/test_producers.py).

**The cost.** None.
