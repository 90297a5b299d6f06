# X: a light client finds nothing while half of a small community is off

**Found by** a model that tested readers, on real processes. It needs no liar.

**How it showed.** With 6 of 12 members stopped, a node found a record and a light client timed out, until the silent had lapsed.

**Cause.** A light client has no list and makes no polls, so it cannot tell that the silent have been gone for long. It therefore needed a majority of the home.

**Fix.** The majority is there to show that an honest holder was heard. A founder or the link's maker who answers as a holder shows that too, so the lookup then settles once the silent have had their tries. Without either, the client still cannot tell the dead from the slow, and times out.

**Cost.** None was measured.

**Tests.** `TestALightClientFindsARecordWhileHalfOfASmallCommunityIsOff`, and the script `light-client-fails-in-small-community`.

A model that tested this fix found that such a lookup could also say "not found", on the small side of a partition. It is now never whole. `TestALightClientBesideItsInviterOnTheSmallSideOfAPartitionDeniesNothing` shows that.
