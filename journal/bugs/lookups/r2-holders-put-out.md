# R2: a holder that was put out took what it had listed with it

**Found by** the audit under overload, then by a tester of histories with a thin uplink and a tester who wrote a lying peer.

**How it showed.** A reader whose uplink dropped its follow-ups settled on pages that lacked owners, or on an old version. One lying holder got a withdrawn record returned in 89 lookups of 90.

**Cause.** A witness that did not show what it had listed was put out, whatever the reason, and all its claims then counted for nothing. What was left of the tally was returned as complete.
The liar brought that about with a version dated just within the holders' tolerance and just beyond the reader's. Each honest holder showed it in place of the one that it had listed, and was taken for a bluffer.

**Fix.** `internal/dht/query/settle.go` keeps an owner open while most voters, out or not, list a version that has not been shown or have not spoken of that owner. The reader asks again, a few requests at a time, until the deadline. Late answers count.
A witness is refuted for one owner, and not for all. A reader allows for the holders' clocks, and takes records up to 20 minutes ahead. One that is further ahead still makes good the claim of whoever shows it.

**A few holders** were still dropped, as a tester showed on real nodes with a busy home: 404, or 1 to 7 of 19 owners without a cursor. It took a fifth of all who had answered to keep an owner open, so that bluffers cannot hide a last survivor, and
the ring beyond the home counted among those. Now any number is enough if no voter contradicts them. If they are only most of the voters, the first page has a cursor, and no later one passes that owner. `TestWhatTheFewHoldersWhoAreHeardListIsNotDropped` shows it.
Where most of a home is gone, bluffers can therefore turn a "not found" or a later page into a time-out.

**What cannot be told apart.** Sixteen members list a version and fall silent for good, and eight go on answering without it. Either the sixteen are placed IDs that bluff, and the key must be found, or they are honest and starved, and the eight replay.
The reader sees the same packets. It waits for two seconds after the ordinary rounds, asks everyone once more, and believes those who answer if they are 8 or more, since an attacker can place a majority and cannot silence one without a flood. A reader whose own link is down or strained gets no such answers, and times out.
`TestIDsThatOutnumberTheHonestHoldersCannotHideAKeyByBluffing` and `TestEightReplayersAreNotBelievedWhenAllHonestHoldersFallSilent` are that pair, and the second is expected to fail.
Choosing the time-out was weighed again, by calculation. If a quorum of 13 had to go on answering, some 20 placed IDs could hide about a quarter of all keys for good, where they can now hide 3 in 100. An attacker who can time such a flood could place those 13 as well.
So it would give up the promise about eclipses on a calm network, and gain little on a flooded one. It was not built.

**Tests.** `TestWhatMostHoldersListOutlastsTheirSilence`, `TestAnOwnerThatMostHoldersHaveNotSpokenOfIsNotSettled`, `TestALinkThatPassesFewRequestsStillGetsTheWholePage`, `TestReplayersAreNotBelievedWhenTheReadersLinkGoesDown` and `TestAVersionFromTheFutureDoesNotPutTheHonestHoldersOut` in `internal/dht/query`.

**Cost.** Nothing on an ordinary lookup, and a minority of liars still costs three waits at most. Lookups that used to be wrong now take up to 10 s, or time out. Bluffers who are most of a home and fall silent cost about 3 s, and a time-out if fewer than 8 honest members answer. No format has changed.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open, and [fuller first answers](../../first-answers.md) mend the case of a full page.
