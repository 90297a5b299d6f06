# PG2: the oldest providers lose their places on the first page when members join

**Found by** a model that tested pages and watches, on real processes. It has three causes, and all are open. None needs a liar, and the cursor still reaches every owner.

## Earlier owners have expired

**How it showed.** 35 owners had expired, 30 were live, and the community grew from 9 members to 32. Nearly every first page then lacked some of the ten oldest, for good (`keeping/expired-owners-cost-seniors`).

**Cause.** A newcomer sizes its poll for a key's order by the copies that it has, and repair leaves out those that are over. The old holders still listed those first, so their answers ended before the live seniors.

**What was tried.** Commit 1a521a7a had a Recall leave out the same copies as repair, and the script and the test then passed. It was undone, since soak seeds 12402 and 166b failed with it: a record was lost to readers who had no path to an honest peer, and there was a storm.
An unrelated change to the length of relayed requests made both fail in the same ways. So they probably pass only on their present dice. The commit can go back once their causes are mended.

**Test.** `TestSeniorsKeepTheirPlacesIfMembersJoinAfterEarlierOwnersHaveExpired` in `internal/dht` is expected to fail, as expired-seniors.

## The other two

No cure has been tried for these. Their tests are in `internal/dht/known_seniors_test.go`, and are expected to fail.

- **lone-order** (`keeping/one-survivor-loses-seniors`). A poll needs three voters. If one holder knows the order, each newcomer gives up after three polls and takes the order in which repair brought the owners. Believing the one voter would let a lone liar choose the order.
- **library-seniors** (`keeping/shared-library-costs-seniors`). A newcomer may poll 256 keys at once, and then one in 10 s. Meanwhile it gives readers the order of repair, and newcomers outvote those who know. A cure needs an answer that says that its order is not known, which readers then leave out of the vote.

**Cures for most of this are in commit 1ee065d8,** which is in the history although none of its files was taken, since the whole suite had not run on it. They are f8436f70, 40bd2fb9 and 248df069, and 3980e31c has their account. Cherry-pick them in that order.
