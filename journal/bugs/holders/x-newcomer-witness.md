# A newcomer was one more witness for the liars

**Found by** [soak seed 2083038](../../soak-grid.md#a-newcomer-as-the-seventh-witness). This was the bug `newcomer-witness`.

**How it showed.** Seven members came back while the honest signers of a record were off. Six liars said that they had missed nobody, which is too few to be believed. A newcomer then said the same, and the key was not found.

**Why it passed a roll call.** The liars are 6 of the 19 members, since many honest peers there are clients. That is over a fifth, so the writer's 12 and the reader's 13 had only liars in common.

**Cause.** All the newcomer's bootstrap peers were liars, and the word of all of them ends any doubt. It believed them although 7 of its 13 neighbours warned it. One that had joined during the absence had nobody else to ask.

**Fix.** A newcomer's bootstrap peers no longer overrule a warning from most of its neighbours. One whose roll calls failed for minutes after it joined vouches only for the time since it first passed.

**Cost.** Members who join during an outage end no doubt about that outage. The second rule is not on disk, so a restart ends it.

**Tests.** The seed fails without the first rule. `TestANewcomerThatOnlyLiarsHaveInvitedIsNoWitnessForThem/during_the_absence` fails without the second.
