# A new user inherited a removed user's sequence numbers

**Who found it.** The manual listed it as a limit, and a reviewer (a model) counted it as a loss.

**How it showed.** It follows from how numbers are kept. A user is removed, and a newcomer is given its name. If that one uses one of the old producers' names and starts at 0, its records get 200 and are discarded as repeats.

**The cause.** Numbers belong to a user's name, so that a new token keeps them, and nothing remembered that a name had been used.

**The fix.** `remove-user` lists the name in `removed-users.txt`, and [`add-user`](../crates/front/security/src/issue.rs) refuses to let a listed name produce. `--returning` says that it is the same user.

Giving the name fresh numbers was the other way. But operators also remove and add a user to shut out a leaked token. That user's retries, and a repeated `skewproof load`, would then count twice. Only the operator knows which case it is.

That left the names that an earlier release removed. Nothing in its folder tells them from names that were never used, and the command has no cluster to ask.
Giving fresh numbers to every user that is added to an older folder was worked through on paper. A new authority means a new folder, in which those users would get the name's own numbers again, and so the removed user's.
So a new folder starts with an empty list, and one without a list takes no new producer until its operator has written one. `remove-user` must always work, so a list that it begins there has the line `*`, which says that names may be missing.

**What is left.** A name that is taken out of `users.json` by hand must be listed by hand.

**The test.** [`test_removed_users.py`](../tests/security/test_removed_users.py). Its first test fails on 7deaab8c, and its second was seen to fail without the second fix.

**The cost.** A script that removes a producer and adds it again needs `--returning`. An older folder needs its list once.
