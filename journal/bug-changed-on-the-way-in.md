# Records were lost or changed on their way in

**How it showed.** A tester of the clients lost a call of `send` to an interrupt, and saw values stored as others: a period as its ordinal, `true` as `1.0`, a dump's NULL as a text, and fields read by another context's schema.

**The causes.** The interrupt's handler encoded the records, so a second interrupt dropped them. Elsewhere, a reader ignored a fact that says what a value means: an extension type, a Python type, or a schema's subject.

**The fixes.** The handler only keeps the source, and every later step can be repeated. Readers use those facts, or refuse the value with a remedy. `COPY` checks the encoding of its header.

**Not chosen.** Asking a registry only for the topic's subject, as Confluent's clients do, falls back to the default context for a subject that is named after a record. So each context's subjects are listed.

**The cost.** A `Decimal` in a dictionary no longer fills a column of text, and some backslashes in TSV need quotes.

The reproduction of two interrupts had to change: the second now reaches `flush`, so it calls `flush` again, and still counts every record.
