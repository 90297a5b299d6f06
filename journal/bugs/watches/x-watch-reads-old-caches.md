# A watch missed a change of a key that caches served

**Found by** a model that checked histories on real processes.

**How it showed.** A withdrawal under a hot key reached single watches after 10 to 47 s. Nodes with 200 watches still showed the owner after 90 s.

**Cause.** The lookup that a notice caused went to the caches, whose page was up to 30 s old, and that used up the notice.

**Fix.** The first lookup after a notice asks the holders. They send at most 256 notices for a key, at 40 a second, which is what they can serve.

**Cost.** The holders of a hot key get those lookups at each change.

**Tests.** `TestAWatchThatHasHadANoticeReadsFromTheHolders`, and the script `watch-misses-change-of-hot-key`.
