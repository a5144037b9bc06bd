# A constant with very many zeros at its end is refused

**How it shows.** A replay of other engines' tests found one view that 8b66c61 answered and later builds refuse by name. It selects `2.` followed by 2,019 zeros.

**The cause.** Decimals have since come to print with PostgreSQL's scale, and have [at most 2,000 digits](../docs/using/differences.md) on each side of the point. The zeros count towards that limit.

**What was tried.** We let zeros pad a constant beyond the limit. A view keeps a `NUMERIC` as a text, so the reader of texts had to accept them too. A tester then stored such a record, which made every `sum` over its stream fail for good.
The view was still refused, now for the cost of its constant. So we undid it. Dropping the zeros instead would print the constant otherwise than PostgreSQL does. The limit is documented, and stays.
