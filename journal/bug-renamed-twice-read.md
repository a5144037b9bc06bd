# A replacement pointed a dependent at another relation

**How it showed.** A tester of the core had a view `d` read the plain view `p`, both directly and through another plain view. `p` was renamed, and a new view took its name. Replacing a view above `p` then made `d` read the new one, without a word.

**The cause.** A [replacement](../crates/language/query/src/catalog/replace.rs) compiles its dependents again from their text, and refuses if they then use other plain views. But that list has each view once, and `p` was still on it by the other way.

**The fix.** The dependent's query, with its plain views written out, must be the same as before. Otherwise the replacement is refused, as it already was if `d` read only `p`. Definitions in old logs keep the old rule.

**The test.** The first in [`test_renamed_and_shared.py`](../tests/views/test_renamed_and_shared.py).

**The cost.** Such a dependent has to be dropped and created again.
