# S1: newcomers counted each other towards the size in their link (partly fixed)

**Found by** a model that checked histories of real nodes, and before that the soak, with seed 1090174.

**How it showed.** Fourteen nodes joined by a fresh link while the 20 honest members slept and 5 liars did not. All of their lookups gave old versions, five minutes after the others had woken.

**Cause.** A newcomer announced itself even while it doubted what it saw. With the liars, the newcomers soon were three quarters of the link's count.

**Fix.** A peer that has never been introduced stays unlisted while its lookups must time out. Applying that to members who return with a new link as well made them wait for each other for ever, which `TestMembersWhoStartWithALinkFromLongAfterTheyLeftWaitUntilMoreAreOn` showed.

Seed 1090174 still had 3 `stale` and 417 `denied` with that alone. While all honest members slept, the simulator gave newcomers a link that counted the three Sybils, which only a liar would make. It now gives the count of a sleeping member, and the seed has no violation, with 90.2% success where it had 94.6%.

If every honest peer of a link is gone for good, its newcomers now time out until they are given a new link. Nothing but the liars knows both sides.

**Cost.** Newcomers to a network that has really shrunk to under two fifths, and whose inviter and founders are off, no longer make it up by their own number.

**Tests.** `TestNewcomersDoNotCountEachOtherTowardsTheirLinksSize`, and the script `checked/known-newcomers-form-own-network`.
