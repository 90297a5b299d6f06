# IP3: any member could spoil another's name for some validators

**Found by** a model that compared the router with the IPNS specification, in the case `ipns-spoiled-copy-empty-value`.

**How it showed.** A member put two empty unsigned fields before another's record, and readers were given that copy. By the case's account Kubo accepts it and Helia does not. Helia was not run.

**Cause.** The check of the unsigned fields took an empty one for an absent one, and the reader passed on the bytes of whichever copy sorted first.

**Fix.** The reader encodes the record anew, with the copies for old clients whole or not at all. That also covers an empty key, and missing, repeated or unknown fields. A stricter check would have had to list them all, and would change what holders accept.

**Cost.** Unknown unsigned fields are dropped. What boxo writes stays the same, byte for byte.

**Tests.** `TestAStrangersCopyWithEmptyUnsignedFieldsIsNotPassedOn` and `TestEveryCopyIsPassedOnAsTheUsualProgramsWriteIt`.
