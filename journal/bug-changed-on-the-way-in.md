# Records were lost or changed on their way in

**How it showed.** A tester of the clients lost a call of `send` to an interrupt, and saw values stored as others: a period as its ordinal, `true` as `1.0`, a dump's NULL as a text, and fields read by another context's schema.

**The causes.** The interrupt's handler encoded the records, so a second interrupt dropped them. Elsewhere, a reader ignored a fact that says what a value means: an extension type, a Python type, or a schema's subject.

**The fixes.** The handler only keeps the source, and every later step can be repeated. Readers use those facts, or refuse the value with a remedy. `COPY` checks the encoding of its header.

**Not chosen.** Asking a registry only for the topic's subject, as Confluent's clients do, falls back to the default context for a subject that is named after a record. So each context's subjects are listed.

**The cost.** Some backslashes in TSV need quotes.

**What the first fix broke.** A `Decimal` became a number, so that JSONB would not hold it as a string, and columns of text then refused it. No one form suits both, and a producer may have no right to read the columns' types.
So it sends a number, and quotes that field from the time that a gateway asks for text. Letting any number fill a column of text would have stored a postcode without its zeros.
`skewproof load` also sent TSV as CSV with tabs, and so missed the check for a dump's escapes.

The reproduction of two interrupts had to change: the second now reaches `flush`, so it calls `flush` again, and still counts every record.
