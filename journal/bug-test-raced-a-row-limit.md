# A test of the staleness metric raced the limit on one row's work

**Found by** the suite, on a fast machine. 7deaab8c fails there too.

**Cause.** The test needs a subscription that stays over 2 s behind. Its condition cost so much on one row that the subscription ended with `54001`, after 1.5 to 2.5 s.

**Fix.** Each of 500 rows now costs a hundredth of that, so the subscription is about ten seconds behind. The assertions are the same.

**Seen on the way.** A lane finishes its round although its last subscriber has left, however long that takes. That is not fixed.
