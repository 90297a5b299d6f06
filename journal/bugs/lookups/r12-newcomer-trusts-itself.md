# R12: a newcomer among known liars went by its own word

**Found by** the soak, in simulation: seed 11257, on other dice.

**How it showed.** A newcomer returned a version that had been replaced five minutes before, though it had caught all eight Sybils lying, and listed nobody else.

**Cause.** A lookup does not settle on the word of known liars alone. But the newcomer had just begun to serve, having caught up with those very liars, and its own answer counted as the one honest voice.

**Fix.** A peer that has just joined, and has never listed anyone but known liars, does not count its own answer as evidence.
Nor does it count as caught up, since on other dice a second newcomer believed it. It catches up once it lists someone else.

**Test.** `TestANewcomerThatHasCopiedOnlyFromLiarsDoesNotGoByItsOwnWord` in `internal/dht`.

**Cost.** It does not serve, and its lookups time out, until it lists someone else, or is ten minutes old and introduced. Two such newcomers who list each other still believe each other.
