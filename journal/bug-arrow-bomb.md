# Four small Arrow bodies froze a gateway's HTTP

**How it showed.** A producer posted four bodies of 1 MiB. They cost the gateway 27 s of CPU, and another producer got no answer for 6 s.

**The cause.** A compressed buffer was charged the length that it claimed. The LZ4 decoder expands a whole block of up to 4 MiB to give one byte,
and 64,000 buffers can all name the same frame.

**The fix.** [`lz4.rs`](../crates/front/http/src/decode/ipc/lz4.rs) expands each block straight into a buffer of the claimed length, so a longer block fails at once.
Under either codec, a buffer is charged its compressed length if that is greater, and at least 128 bytes.

**The test.** [`test_compressed_arrow.py`](../tests/ingest/test_compressed_arrow.py) posts a buffer that holds more than it claims, which was accepted before. The module's own
test reads every kind of frame. With the four bodies, the other producer is no longer kept waiting.

**The cost.** Such a buffer now gets 400, as it did under zstd, and so does LZ4's legacy format, which Arrow does not allow. A body of over half a million compressed buffers gets 413.
