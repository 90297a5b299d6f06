# The lab and the audit passed runs that denied saved records

**Found by** a model that reviewed the tests.

**How it showed.** `long-partition` had 149 false not-founds, and no violation.

**Cause.** Both checkers only counted such an answer against the rate of success.

**Fix.** It is now the violation `denied`, during outages too. [The promises](../../../docs/promises.md#the-violations) have its two excuses. Nine kept soak seeds that had passed showed it at 664b5929: 9, 74, 89, 166, 652, 694, 11523, 51156 and 51183, with 2 to 568 each.

**Cost.** None to a node.

**Tests.** `TestDenied` and `TestNotDenied` in `lab/check`, and the audit's `TestRules`.
