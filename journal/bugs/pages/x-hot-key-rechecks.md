# Records that were always about to expire made a hot key unreadable

**Found by** a tester of the core, in two ways, on real processes at the default upload cap.

**How it showed.** A key with five honest providers was read 80 to 90 times a second. With a fifth of the members lying about their own records of 3 s, 4.5% of lookups were right within 5 s.
With no liar at all, 14 providers whose records had 700 bytes and lived for 2 s brought that down to 2%.

**Cause.** Since [R5](r5-caches-vouch.md), a reader asks its group whether a record that is about to expire has been renewed. Caches had to answer that, so nothing paced the checks, which filled the holders' uplinks.
And a cache that could not find out about one owner counted as mute for all. A lying holder could see to that with claims, so readers left one group after another.

**Fix.** Whether a record has been renewed is now an optional question, in a request of its own.

- A cache paces those for each key, by their number and by the size of the answers. It answers all other questions from what it has heard in the last 30 s.
- To decline one, or not to answer it, is not held against a cache.
- If a record has expired, and too few caches have said that it was not renewed, the page is returned at once without it, and with a cursor.

**Tests.** `TestLiarsWhoSpoilTheChecksOfTheirOwnRecordsHideNoOthers`, `TestLongRecordsThatAreAlwaysAboutToExpireDoNotSwampTheHolders` and `TestAnOwnerWhoseRenewalCannotBeCheckedIsNotPassedOffAsGone` in `internal/dht/cache`.
Both of the tester's scripts now have 100% of lookups right, in one run each. With the liars the median is 1.2 s.

**Cost.** A few such owners can use up a key's checks. Other records of that key that live for under a minute may then be left to the cursor. Longer ones are renewed before any page that has them runs out.

**What is left.** A holder's false claims can still spoil a check that a cache must make, about several owners who are not on its page. That costs time, and was not seen to fail a lookup.
In `TestLiarsWhoSpoilTheChecksOfOwnersOffThePageFailNoLookup` a fifth of the members do it, with long records whose owners come and go, and as caches they answer no follow-up. At three rates of coming and going,
all of 5,250 lookups had the honest owners, with a p99 of 2.0 to 2.8 s. The same owners without the liars gave 0.5 s (virtual time). So nothing was changed.
