# A provide with a long signature or very many addresses took a core for many seconds

**Found by** a model that tried the worst inputs on a real node.

**How it showed.** A signature or a peer ID of 256 KiB took 12 to 18 s, and 5,500 addresses over 40 s for 100 keys.

**Cause.** Some bases take time with the square of a text's length, and each key's lease kept and sorted every address.

**Fix.** Lengths and the number of addresses are checked first, and a lease keeps the 64 most useful.

**Cost.** None, since a record has room for fewer.

**Test.** `TestAProvideBeyondTheLimitsIsRefusedBeforeItIsDecoded` in `ipfs`.
