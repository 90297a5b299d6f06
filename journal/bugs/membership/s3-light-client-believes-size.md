# S3: twenty IDs around a key told a light client the network's size

**Found by** a model that tested with lying members.

**How it showed.** After a few lookups of one key with a fresh and honest link, about half said "not found".

**Cause.** The client remembered the first replicas to answer as entrances, so the liars soon were most of them. It took the median of their sizes, and did not ask the names beyond the radius that this gave, even from an honest list.

**Fix.** A peer without a size of its own asks each list's names as far as that list's size implies, so one honest entrance is enough again. The link's peers keep three of the seven places.

**Cost.** A liar who gives a small size has its names asked, within the budget of any list.

**Tests.** `TestLiarsAroundAKeyCannotTellALightClientHowLargeTheNetworkIs`, and the script `lying/light-client-believes-liars-size`.
