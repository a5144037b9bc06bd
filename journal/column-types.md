# The types that schemas arrive with

**Decision.** `REAL`, `CHAR(n)`, `UUID` and `JSONB` are new types, but not new kinds of value. A `REAL` is held as the double that equals it, and the other three as texts in one fixed form.
So the join's words, routing, checkpoints and the messages between nodes did not change. Where such a value cannot have PostgreSQL's meaning, the construct is refused by name.

The alternative, a variant of `Value` and an Arrow type for each, was not built. It would halve a `REAL` in the log and store a `UUID` in 16 bytes instead of 36, but every `match` on a value in the join would have grown.

| type | held as | what needed care |
|---|---|---|
| `SMALLINT` | a 32-bit integer, as in expressions | Arrow's `int32` must be checked on the way in |
| `VARCHAR(n)` | `TEXT`, with the length kept by the stream | as a type of its own, every comparison would have had a cast, which hides a column from lookups and shared views |
| `CHAR(n)` | the padded text | see below |
| `REAL` | a double | it prints differently, so output and casts to text or `NUMERIC` ask for the type. `+ - * /` are done in doubles and rounded again, which gives the same result because a double has more than twice the digits |
| `NUMERIC` | serialized, as between views | the log gained a column of bytes. A table keeps it as a text that sorts as the number does |
| `UUID` | its lower-case text, which sorts as the bytes do | nothing |
| `JSONB` | the text that PostgreSQL prints | `1.0` equals `1.00` inside a document, and documents have an order of their own, so comparing them is refused |

**`CHAR(n)`** is compared without its padding, but printed and matched with it. Holding it padded makes printing, `LIKE`, grouping and joining right with no further work. The order differs only when a value has a character
that sorts before a space, so those are refused. PostgreSQL's `coalesce(c, 'x')` is a `CHAR` of no fixed length, whose equal values print differently. That is refused too, and a cast to `TEXT` avoids it.

`->` parses one level of the document's text at each call. That is linear in the document, where PostgreSQL's binary form is logarithmic. It has not been measured.

## How it was checked

`tests/sql/test_column_types.py` compares about 100 expressions with PostgreSQL 15, in reads and in views, and the printing of 4,200 random `REAL`s. `UUID` and `JSONB` also joined the pools of `test_differential.py`.
The first run found no wrong value. It found one missing refusal: `count(DISTINCT j)` of a `JSONB` was answered in a read.
`skewproof reference` then reported differences that were not there: it read the text of a `REAL` back as a double. It now compares those texts.
