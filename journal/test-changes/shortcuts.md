# Shortcuts to caches, and thinned homes

No test was removed, and no limit, workload or seed was changed.

| Test | Change | Why | Commit |
|---|---|---|---|
| The wire's examples of Find and Found, and their vectors | They also have a `choice` and a `group` | The fields are new | a6b6cbdf |
| `TestPlacedIDsMakeUnderOneAnswerIn100000Stale` | Six more plans, with the same bound. A lookup that is sent to caches counts as no answer | [Shortcuts](../shortcuts.md) | a6b6cbdf |
| The attacker `lure` | It also gives a shortcut to its accomplices | That is the best reply to shortcuts | 4e22aeeb |
| The mutant `no-patience` | The same edit, of a line that has changed | | 93ab6d84 |
