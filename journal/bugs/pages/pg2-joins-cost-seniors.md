# PG2: the oldest providers lose their places on the first page when members join

**Found by** a model that tested pages and watches, on real processes. It has three causes. Two are fixed, and the third in part. None needs a liar, and the cursor still reaches every owner.

## Earlier owners have expired

**How it showed.** 35 owners had expired, 30 were live, and the community grew from 9 members to 32. Nearly every first page then lacked some of the ten oldest, for good (`keeping/expired-owners-cost-seniors`).

**Cause.** A newcomer sizes its poll for a key's order by the copies that it has, and repair leaves out those that are over. The old holders still listed those first, so their answers ended before the live seniors.

**Fix.** A Recall leaves out the same copies as repair. This was commit 1a521a7a, which was undone because soak seeds 12402 and 166b failed with it. Both pass with it since the roll call.

**Test.** `TestSeniorsKeepTheirPlacesIfMembersJoinAfterEarlierOwnersHaveExpired` in `internal/dht`.

## One holder knows the order

**How it showed.** Nine of ten members came back on empty disks. Every first page then lacked some of the ten oldest, for good (`keeping/one-survivor-loses-seniors`).

**Cause.** A poll needs three voters. Each newcomer gave up after three polls, and took the order in which repair had brought the owners.

**Fix.** `replication/giver.go`. Where a holder would give up, it asks the member that gave it all of the key's owners, if there is one and it votes. That member could have sent them in any order, so a liar gains nothing new.
It has no say in the owners' sources. A holder without such a member polls six times and not three while anybody votes, since the others are about to become voters.

**What was rejected.** To believe any lone voter would let one liar choose the order. To believe the giver at the first poll would let it win while honest holders are briefly unable to vote.
To wait longer only for a giver that does not vote yet failed on one test seed of ten.

**Cost.** Pages are wrong until the third poll, which is about two minutes. A key of over ten owners with one or two voters costs up to three more polls.
Who gave a copy is not on disk. If no newcomer has had the whole key from one voter, or all have restarted since, they still end with the order of repair.

**Tests.** `TestSeniorsKeepTheirPlacesIfOneHolderKnowsTheirOrder` in `internal/dht`, and `replication/giver_test.go`, which also has the liars.

## A library has more keys than can be polled

**How it showed.** 26 nodes provided the same 800 keys, and the community grew from 9 members to 32. About half of the first pages then lacked some of the ten oldest (`keeping/shared-library-costs-seniors`).

**Cause.** A newcomer may poll 256 keys at once, and then one in 10 s. Meanwhile it gave readers the order of repair, and newcomers outvoted those who knew.

**Fix.** An Answer says `unordered`, in a spare bit, so no packet is longer. The reader gives each owner of such a page the last place, and takes the seniors from the other voters. Three rules keep liars from using that.

- It takes three others with full pages, as in a poll. So one or two liars win nothing in a home that is all new.
- Only a holder that would believe any three voters says it. One that saw the first owner come cannot be silenced by being handed more.
- The lottery still takes a share of all voters. In the first version it did not, and 7 liars of 24 won five places by setting the flag themselves.

**Cost.** While most of a home is new, liars are a larger share of those who decide, and three are enough where no honest holder knows. The newcomers' polls would believe the same liars.

**Tests.** `TestSeniorsOfAMirroredLibraryKeepTheirPlacesWhenMembersJoin` in `internal/dht`, `query/unordered_test.go`, and `TestOnlyAHolderThatHasAKeyByRepairAloneTellsReadersThatItLacksTheOrder` in `replication`.

**Still open,** as library-seniors. The polls are no faster. If fewer than three who know are left before a key's turn comes, its pages lack seniors again.
`TestSeniorsOfAMirroredLibraryKeepTheirPlacesIfTheOldMembersLeaveSoonAfterOthersJoin` is expected to fail. A cure needs a Recall that asks about many keys at once, which was not tried.
