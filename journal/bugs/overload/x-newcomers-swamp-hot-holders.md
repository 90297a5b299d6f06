# Newcomers asked a hot key's holders for lists, and swamped them

**Found by** the simulator, in `hot-flux` at full size (seed 62, 8f6b9cd).

**How it showed.** After two minutes the holders' uplinks filled, and the caches' checks failed. For the next minute up to 3% of lookups timed out. The run's p99 was 8.8 s.

**Cause.** A newcomer asks the peers that a referrer names for lists. A referrer in the key's zone names the holders. The newcomer also asked those who had told it that the key is hot about each group that it tried, and they were often the holders too.
A list is a whole datagram. Counters showed that among 12,000 peers lists were 22 to 30 kB of the 95 kB a second that a holder sent, of 125 that its link carries. Each group that failed brought more.

**Fix.** The names in a list that says "hot" are not asked for lists. Holders are asked about a group only to make up for too few listers.

**Test.** `TestANewcomerDoesNotAskTheHoldersOfAHotKeyForLists` in `internal/dht/lookup`. On the same seed lists were then 7 kB a second, no lookup timed out, and the p99 was 2.3 s.

**Cost.** An honest referrer who says "hot" has one vote among a newcomer's listers where it led to several. The holders' own advice then decides more often.
