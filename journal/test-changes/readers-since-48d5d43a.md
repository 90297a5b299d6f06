# Tests that changed with the rule for partitions

[split.md](../split.md) has the design.

| Test | What it demanded | What replaces it, and why that is as strict |
|---|---|---|
| `TestTheSmallSideOfAPartitionSavesOnlyWhatItsOwnerHoldsToo` | 8 of 40 members save a member's record, and not a client's | The 32 others would deny that record, so among 40 it is no longer saved. `TestTheSmallSideOfASmallCommunity...` demands the same of 8 among 30, and also that the rest do not deny it. `TestNoSideOfAPartitionDeniesWhatTheOtherHasSaved` has eight splits of 50 |
| `TestThreeLiarsAmongTwelveDoNotMisleadAnInvitedLightClient` | An expected failure | An ordinary test, of a node too, which must also answer once the honest are heard |
| `TestALargeNetworkIsJudgedByItsSample` | An expected failure | `TestALuckySampleOfALargeNetworkMakesNoOwnerOffline`, with the same three scenes |
| `TestAnOwnerBeyondAPartitionIsNotOffline` | Two fifths of the witnesses and polls were silent, and all other members answered | Two fifths of all members are silent, as its polls said. The reader now asks them, and the old scene had no partition |
| `TestOneBusyBridgeKeepsNoRecordUnconfirmedForGood` | An expected failure, of one lookup. Another test demands the opposite of that lookup | Lookups over an hour are unsettled for 32 minutes, then settled, and never whole |
| `soak-11523` | An expected storm | It must pass |
| The verdict "E, by the replicas only" | Open, until the silent were pinged | Partial, until a census has found them there. A reader without a list still pings, in a case of its own |
| The verdicts "a needed source is silent" and "C, once the others know of it" | `holders_catching_up` | `holders_silent`, since no replica had been away. The outcomes are the same |
| `peak-failure` | Keys without records end within 1.5 s, even by a time-out | They are answered within that time, as at 48d5d43a |
| `TestNotDenied`, "saved beyond a partition" and "renewed beyond a partition" | A third of 99 members, or 8, excuse a denial | The first history is now a violation. Both excuses take 20 attackers beside 31 or more members |
| `TestAnUnconfirmedRecordIsLost...`, "and eight are still off" | A restart of a moment excuses unconfirmed records for ever | That history is now a loss. The excuse takes 12 minutes off |

`small-side-stale` and `restart-revives-expired-provide` have adapted copies, in `journal/bugs/scripts/adapted` at 4460e890. The first demands of findable updates what it did of saved ones. The second accepts a time-out in its set-up, and counts unconfirmed records as a failure. Nobody else has checked them.
