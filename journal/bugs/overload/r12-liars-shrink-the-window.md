# R12: Sybils kept a reader's window shut

**Found by** the soak, in simulation: seeds 51183 and 166b, on other dice.

**How it showed.** For minutes, clients turned their own lookups away as busy or timed out, and a record was missed for over a minute while its signer was up.

**Cause.** The window goes by echoes to members who have answered polls. With just over two fifths of the members alive it is still in force, and six of the nine who answered were Sybils
who echo late. The reader had caught all six lying, and still let them decide.

With fewer alive, users' calls go outside the window. But every fourth job waited until upkeep's requests had left, and those did not, so a lone survivor's lookups queued behind its renewals all the same.

**Fix.** No echo goes to a known liar. A job that goes outside the window does not wait for requests that do not.

**Test.** `TestKnownLiarsCannotShrinkTheWindowThoughTheyAreMostOfThoseWhoAnswer` and `TestOnceMostMembersAreGoneALookupDoesNotWaitForUpkeepThatTheWindowHoldsBack` in `internal/dht/rpc`.

**Cost.** None. Sybils who have not been caught can still do it.
