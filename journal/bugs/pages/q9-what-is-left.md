# Q9: old versions beside crowds, early ends of walks, and short pages

**Found by** the simulator, and by models that checked histories on real processes. This page has the parts of Q9 that were traced and are not cured.

## An old version beside a new crowd

Ten elders replay while the honest ones are silent, or 13 while they are busy. A reader hears just the same from ten honest elders beside members who have left, and
`TestAKeyIsFoundBesideANewCrowdThoughMostOfItsEldersAreGoneOrLie` has that history. A time-out there would lose saved keys, so the version is still returned, as in a home without a crowd.
What has changed is that ten can no longer call the page whole, which `TestANewCrowdDoesNotSpeakForTheSilentElders` shows.

## A copy that stands still

A salted home is unsure while it has gained 20 owners in 3 minutes. If the key's holders are flooded for longer, it takes the copy for finished, and a walk ends early.
In the other history the key has only those owners, and its holders have left. The salted home and the reader get the same datagrams in both, since nobody can pick the holders out of an old crowd.
To stay unsure would end every walk of such a key in an error for as long as the crowd stays. A holder could say how many owners are to come, but that changes the protocol, and a member of the crowd could say so too.
`TestAWalkInAnOldCrowdDoesNotEndWhileFloodedHoldersHaveMoreToCopy` is the expected failure.

## Short pages and late calls

Calls for 100 records ended at their deadline, with a part and a cursor. Such a call reads six pages in a row. I measured two suspects on virtual time.

| Six pages, for 100 owners | Take |
|---|---|
| Beside five bluffers and two silent members | 3.9 s |
| If those liars ignore the follow-ups | 4.4 s |
| Among 100 honest peers on a quick network, at the default cap | 0.3 s, and 158 kB |
| The same at the least cap | 1.1 s |

Neither explains 10 s for a call that is alone. The readers of those histories also ran bulk lookups, and had other calls refused as busy. A later tester saw short pages under the least cap and on thin uplinks.
So the likely cause is an uplink that is shared with other calls, though the first histories were not kept. The answer then says that it is partial. `TestAHundredOwnersAreReadInOneCallThoughAFifthOfTheHomeStalls` guards the first two rows.

The light client that took 14 s made two lookups, since `find` tries 64 digits as a file's hash and then as an info hash. That was read from the code.
