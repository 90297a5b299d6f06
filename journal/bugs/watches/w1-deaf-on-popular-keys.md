# W1: watches of popular keys went deaf, with no fault and no liar

**Found by** a model that tested the commands and the API, and one that checked histories against the promises.

**How it showed.** After a few changes by owners who were not on its page, a watch kept showing a provider who had withdrawn, in one run for 1,792 s.

**Cause.** Holders gave notice of every version under a key. A notice that did not change the page counted as a lie, so soon every honest holder had a penalty, and the node's allowance for wasted lookups was used up. Probes went through the same penalties.

**Fix.** A probe no longer only hints. If three draws of holders do not confirm the page, the watch looks again, and no penalty or allowance applies. A holder notes which page it gave with a token, and gives notice only of changes to that. A holder's word on the page's own owners is judged apart from its word on others, since anyone can make an honest holder wrong about those. The rule for ten holders together is gone, and so is the longer gap after a holder says that it is busy, which one liar could bring about.

Ignoring such notices at the watcher would not have been enough, since a token is used up after three.

**Test.** `TestWatchesAgreeWithLookups`, `TestChangesOffItsPageCostAWatchNoLookup` and `TestAWatchHearsWithinAMinuteThoughAllItsHoldersAreDiscredited`. The first also caught a mistake in the fix: a later page that nobody read any more kept a true notice from being borne out.

**Cost.** Liars who dispute probes can cause lookups that no allowance limits. By arithmetic, that is one probe in 20 if a fifth of the holders do. A token for a key with over 20 owners takes about 140 bytes more, and any other 56.
