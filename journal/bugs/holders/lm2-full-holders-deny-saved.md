# LM2: full holders vouched for keys whose records they had no room for

**Found by** a model that tested the system at its limits, on real processes (`brink/full-holders-deny-saved`).

**How it showed.** Twelve of 20 members were full, and seven of the eight signers left. A reader that was blocked from the last missed a tenth to a quarter of the saved keys in every lookup.
At 48d5d43a it got 404. At 46615e54 it got 504 for 33 of 200 keys, although any member could have asked that signer.

**Cause.** [A full holder says `outgrown`](x-full-holders-vouch.md) where it has declined a record, and readers then ask the silent through others. It failed to in two ways.
It remembered only the last 2,048 to 4,096 points. And it counted on repair to offer each record again within the hour, but a session ends after a few that are declined. In a test, the holder never heard of 360 of 400 keys.

With both mended, the script still missed 47 of 200 keys. A relay paid only for a reply with a record of the usual length, and passes on nothing but records. So a long one never reached the reader, whether or not any holder was full.

**Fix.** When the table overflows, or a session with declined copies ends early, the holder says `outgrown` of every key for an hour. It already did so after a restart.
A reader also calls no page whole while most replicas say so and eight seats are unheard, since those could be all the signers. In a small network the census already prevented that.
A relay that gets no record of a page now asks once more, and pays for a whole datagram.

**What failed.** Padding every relayed request also cured the script. But most of those go to members who are gone, and soak seeds 12402 and 166b then failed.

**What is left.** In the script's first round, just after the seven have left, 37 of 200 lookups still timed out. None did in the seven later rounds. The cause was not traced.

**Tests.** `TestAHolderThatHasDeclinedMoreKeysThanItRemembersVouchesForNoneOfThem` in `internal/dht/storage`, `TestAFullHolderDoesNotVouchForKeysThatRepairHasNotComeTo` and `TestAReaderGetsWhatFullHoldersLackFromALastSignerThatItIsBlockedFrom` in `internal/dht`,
and `TestFullHoldersDenyNothingWhileAllItsSignersMayBeUnheard` in `internal/dht/lookup`.

**Cost.** While most of a replica set is full, every lookup there that meets a silent member takes the rounds with relays, and spot checks there fail. Before, that held only for the keys that were remembered.
A hoarder who fills the stores can bring it about for all keys. A long record takes the relay one more round trip.
