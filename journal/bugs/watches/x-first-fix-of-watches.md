# X: the first fix of watches hid online owners, missed a quick return and cost too much

**Found by** a model that tried to break that fix on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `limit=1`, a watch showed an offline owner though one was online | The page was cut before it was ranked | It is ranked first | `TestAWatchWithALimitShowsAnOwnerWhoIsOnline` |
| With 13 of 24 members off, 100 idle watches cost 19.8 kB a second | Every page that could not be confirmed was looked up again and again, outside the budget | Such lookups take only what probes leave of the budget. A probe's verdict causes one lookup for free, until the page changes or is confirmed | `TestWatchesCostUnderAKilobyteASecondWhileMostMembersAreOff` |
| An owner who came back while its withdrawal was being looked up had to wait for a probe | Its absence was taken to bear out the notice of its return | Absence bears out only the notices that came before the lookup | `TestAWatchHearsOfAnOwnerWhoReturnsWhileItsWithdrawalIsLookedUp` |
| With four callers of a key and 5% loss, 6 of 480 watches lacked a saved offer after 70 s | Callers who had been given different pages looked again only once in a row | That limit now holds only for full pages whose difference no hint has foretold. The rest go at the pace of real changes | `TestCallersLookAgainEachTimeThatAChangeFallsBetweenTheirLookups` |
| A watch kept the address of an offer that had run out within a live record. This was so before, too | Only a record's expiry caused a lookup, and pages were compared by their signed bytes | An offer's end counts for both | `TestAnAnswerLacksAnOfferThatHasRunOutBeforeItsRecord` |

**Cost.** A node with many watches polls seldom. Under an attacked key, or on the small side of a partition, such a watch then depends on notices and on what its probes dispute.
