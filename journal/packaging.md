# Packaging

**Decision.** One script packs a release build as a tarball and a wheel. Every build links the system's OpenSSL.

## The problem

A new user needed Rust and six minutes, and the result could not speak TLS to Kafka, as every managed Kafka demands. The test of TLS was skipped in every run.

## OpenSSL

| Option | Outcome |
|---|---|
| A feature, off by default | What we had. Those who need it learn so after their first build. |
| Compile it from its crate | Not tried. It needs Perl, and librdkafka and then most of our crates would wait for it in every cold build. |
| The system's | Chosen. Whoever compiles needs one more package. Whoever installs needs its library, and gets its security fixes with the system's. |

A wrong guess: `OPENSSL_STATIC=1` was meant to put the library inside the packages, but the program was still linked to the shared one.

## The wheel

Maturin is the usual tool, but it always runs Cargo, so a test of packaging would need a release build of its own. Hatchling with a hook of twenty lines can pack the binary under test, and runs Cargo only for an install from git.
The wheel has 38 MB, and the demo was live 7 s after we began to make its environment. An install from git took 351 s on 32 cores, beside another build.

## The client

It uses only the standard library, so the wheel installs without an index. Its hard case is a call that ends with no answer, by a timeout or by Ctrl-C.
If the next call used the same numbers, its records could be discarded as repeats. If it skipped them, a caller who sent the first records again could count them twice. So the producer keeps those records, and sends them first.
