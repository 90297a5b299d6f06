# LM5: withdrawn keys used up a library's limit, and keys with their own URLs take kilobytes

**Found by** a model that tested the system's limits, with `brink/withdrawn-keys-use-up-library` and `brink/own-urls-take-kilobytes`.

**How it showed.** A node that had provided and withdrawn 2.1 million keys refused the last of as many others. A library with one URL for each file took 1.4 kB for each key, where 60 bytes are promised.

**Cause.** The limit counted rows, and a key that has ended keeps its row for about a week. Addresses are part of a resting row's class, so a row with its own URL has a class to itself.

**Fix.** The limit counts the keys that stand. All rows together may be twice as many, and the error for that says what counts.

**Cost.** A node that replaces a full library takes twice the memory for a week.

**What is left.** The memory, as own-urls. The cure is to keep the part of an address that differs in the row's own bytes. It has not been tried.

**Tests.** `TestAWithdrawalMakesRoomForAnotherKey`. `TestKeysWithAddressesOfTheirOwnRestInFewClasses` is expected to fail.
