# Members who needed many sources named the wrong three

**Found by** the model that traced a chance failure of `TestMembersWhoAllHaveMuchToCatchUpOnDoNotWaitForEachOther`.

**How it showed.** That test judges only the second minute after 45 members have come back to one holder. On four other dice, 98 of 3,604 lookups in the first minute gave an old version or "not found". The failure was the tail of that. All figures here are simulated.

**Cause.** At the least cap each member needs dozens of sources, who mostly pass records on. An answer names three. Readers heard those, and took the home to lack nothing.

**Fix.** A source that lacks nothing itself, or most of whose sample the member has missed, is named first.

| Rule | Wrong in the first minute, of 3,604 | Time-outs in the next 40 s |
|---|---|---|
| Before | 98 | 1% |
| Count for no quorum while more are needed than can be named | 4 | 45% |
| The same, until the likely holder is known | 5 to 8 | 1%. But at the default cap all lookups of the first 6 s timed out, where a quarter had |
| **Only name the likely holder first** | 8, and none of them "not found" | Within the test's bound |

**Cost.** None was seen. The 8 old versions were not traced. They are probably what is left of U3, where most of the home has had no update yet.

**Tests.** `TestOfManySourcesAMemberFirstNamesOneWhoseSampleItHasMissed`.
