# Q5: liars overtook a new IPNS name, and readers then got its old value

**Found by** a model that tested with lying members.

**How it showed.** Over a minute after version 2 was saved, 88 of 180 lookups gave version 1.

**Cause.** Only provider records had their places reserved, though a name admits any owner too. The reader also read later pages for one second, dropped their error, and gave the best so far.

**Fix.** Every key that admits several owners is reserved. The reader reads all pages, or times out.

**Cost.** A name with many copies takes longer to resolve, and one with more than can be read in 10 s times out.

**Tests.** `TestANewNamesPlaceIsReservedBeforeAnyHolderSeesIt`, and the script `lying/new-name-is-overtaken`.
