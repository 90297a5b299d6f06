# Tests of readers, pages and watches that have changed since protocol 4

A model that had not written these changes read every line that left a test from 46615e54 to b03baa7d, and in 3a9c5fd7. The verdicts are from reading, and no test was run against altered code.
The tracker's test is judged [elsewhere](tracker-and-files-since-protocol-4.md).

| Test | What it demanded | What it demands now | Verdict |
|---|---|---|---|
| `TestARecordThatExpiresBeforeTheReplyIsWrittenIsLeftOut` | A time-out if nothing is left, and otherwise the live record as a settled answer | Nothing is written, and the time-out has the reason `just_expired` and exactly as many records as are left. A page with a cursor has the live record | **Stricter.** The settled answer was [the bug](../bugs/pages/x-expiry-on-the-way-passes-for-whole.md), and its check lives on for the page with a cursor |
| `TestARecordThatExpiresWhileTheReplyIsBeingWrittenIsLeftOut` | The same of the client | No settled record, and that time-out | **Stricter.** It still fails if the expired record comes in any form |
| `TestAClientChecksExpiryByTheNodesClock` | With the node's clock 48 hours off, the live record stays and the expired one goes | The same. Its mock's page now has a cursor, and answers the second try for the key with nothing left | **As strict.** No assertion has changed. It no longer has a line of a list that is asked for again and loses a record from a last page, but that goes through the code of the test above |
| `FuzzMergingPages`, which is new in this range | In one mode, all honest holders gave an empty first page that had more | That mode needs an offline owner | **As strict.** No assertion or seed has changed. No honest holder gives such a page, and the liars still can |
| `TestThoseWhoMayBeReachableAndCloserThanTheQuorumArePassedOver` | Exactly 6 of 30 silent members of a dense replica set are passed over | Exactly 30 are | **Stricter.** The 6 allowed [a false "saved"](../bugs/publishing/x-dense-home-false-saved.md) |
| `TestAnOfferWithoutAnAddressStaysAFailureOnceItsEarlierRecordIsWithdrawn`, which is new in this range | On a fake network, for ten minutes: one failure, one unsaved and none lapsed | On real nodes, once the withdrawal shows: one unsaved and none lapsed | **Stricter on its bug, and narrower.** Its author found that the first passed without the fix. The second does not look at the list of failures, the kind of error or later times |
| `TestSeniorsKeepTheirPlacesIfMembersJoinAfterEarlierOwnersHaveExpired`, which is new in this range | An expected failure, and then a pass | An expected failure again | **Back as it was.** It records [an open bug](../bugs/pages/pg2-joins-cost-seniors.md), whose fix was undone |
| `TestAFullHolderStillSaysThatItLackedRoomAfterARestart`, `TestAWatchOutlastsADiskThatFailsForAWhile` and the helper `follower` | | A closure has become a helper, a function takes a context, and a field is off by default | **Unchanged in effect** |

That model has since moved the set-up of `TestAReaderGetsWhatFullHoldersLackFromALastSignerThatItIsBlockedFrom` and `TestAWatchOfWhoIsOnlineCoversTheLaterPagesThatItsLookupHasRead` into helpers, and has changed none of their assertions.
