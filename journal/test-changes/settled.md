# Tests that changed when the roll call came to back every answer

Someone else must check these.

## The checkers excuse no partition

Both are stricter than before. Each story is unchanged, and now counts as a violation.

| Test | Was | Is |
|---|---|---|
| `TestNotDenied` in `lab/check`: "saved beyond a partition with over a fifth of attackers", "saved by as many of a large network as may be off", "the larger side has lapsed" and "renewed beyond a partition" | Excused | They are cases of `TestDenied` |
| `TestRules/saved_beyond_a_cut` in `lab/audit/verdict` | Excused | `denied` |
