# Packaging

**Decision.** One script packs a release build as a tarball and a wheel. Every build links the system's OpenSSL, and the packages link it statically.

## The problem

A new user needed Rust and six minutes, and the result could not speak TLS to Kafka, as every managed Kafka demands. The test of TLS was skipped in every run.

## OpenSSL

| Option | Outcome |
|---|---|
| A feature, off by default | What we had. Those who need it learn so after their first build. |
| Compile it from its crate | Not tried. It needs Perl, and librdkafka and then most of our crates would wait for it in every cold build. |
| The system's | Chosen. Whoever compiles needs one more package. With `OPENSSL_STATIC`, whoever installs needs none. |

## The wheel

Maturin is the usual tool, but it always runs Cargo, so a test of packaging would need a release build of its own. Hatchling with a hook of twenty lines can pack the binary under test, and runs Cargo only for an install from git.
The wheel claims `manylinux` only if OpenSSL is inside it.

## The client

It uses only the standard library, so the wheel installs without an index. Its hard case is a call that ends with no answer, by a timeout or by Ctrl-C.
If the next call used the same numbers, its records could be discarded as repeats. If it skipped them, a caller who sent the first records again could count them twice. So the producer keeps those records, and sends them first.
