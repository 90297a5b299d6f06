# R12: known liars kept a reader's window shut

**Found by** the soak, in simulation: seed 51183, on other dice.

**How it showed.** For minutes, clients turned their own lookups away as busy or timed out, and a record was missed for over a minute while its signer was up.

**Cause.** The window goes by echoes to members who have answered polls. With just over two fifths of the members alive it is still in force, and six of the nine who answered were Sybils
who echo late. The reader had caught all six lying, and still let them decide.

**Fix.** No echo goes to a known liar.

**Test.** `TestKnownLiarsCannotShrinkTheWindowThoughTheyAreMostOfThoseWhoAnswer` in `internal/dht/rpc`.

**Cost.** None. Sybils who have not been caught can still do it.
