# Tests that changed with the fixes for owners and addresses

A model that had written none of these changes compared them with 46615e54. They are those for AD1 to AD7, LM1, LM5, IP1 to IP5 and the upgrade of a withheld program. All other changes to test files only add tests or cases.

| Test | Change | Verdict |
|---|---|---|
| `TestMembersWhoRepeatAnOldVersionNeitherBuryANameNorRollItBack` | A reader that is left with only the old record must get a time-out, where it had to get not-found. Its loop no longer retries that time-out | As strict. It still demands `ErrSuperseded`, so the old record is refused, and the newer one is live. `TestANewerRecordThatIsNotAtHandIsATimeOutUntilItHasExpired` has the not-found |
| `TestFilesWithoutAnAddressAreNoticedAfterARestart` | It clears the log of refusals after the start | As strict. The start now asks Kubo too, and that would have satisfied the assertion |
| `TestWhatOnlyLooksLikeAKeyIsRefusedWithTheCause` | One more case, and new alignment | Stricter |
| The mock UPnP router | It can name another client | The same for the earlier tests |
| `names_test.go` and `ledger/name_test.go` | Tests from the same series of fixes were reworked | No assertion was dropped. The partition's test now has an owner without a disk, which is harder |

## The script for the late heartbeat

`reaching/late-heartbeat-takes-back-a-move` still fails, and a copy with `--reorder` passes. The copy has the same keys, move, lookups, times and verdict, and differs in how the late datagrams arrive.

| How they arrive | At 46615e54 | With the fix |
|---|---|---|
| The original: twice, the second held in the receiver's own kernel | Not run again | Fails, 2 of 2. In the run that showed details, every wrong answer had `online` unknown, and members counted 50 drops as `overloaded` and 1 as `replayed` |
| The same, but held in a router on the way | Passes, with 50 `replayed` | Passes, with 48 `replayed` and no `overloaded` |
| `--reorder`: once, 40 s late | **Fails,** in 10 lookups | Passes |

**The copy is as strict about heartbeats, and is the only form that tells the two builds apart.** A plain duplicate is stopped by the filter of replays, before any witness sees it.

The original fails for another reason. A datagram that waits in the receiver's kernel keeps its first arrival time, so the node takes it for a backlog of 40 s and sheds requests. The check of who is online then gets no answer,
and the reader is given the record's own address. A late datagram on a real line has no such date. What the copy does not cover is that overloaded witnesses leave a reader with the old address.

## Four scripts for VPNs

The copies that [an earlier change](vpns-since-48d5d43a.md#scripts) made are not in `lab/scripts`, so they were made again. Each gains one step that confirms the program at the address where it is first to be published, and keeps its checks.

| Script | Outcome |
|---|---|
| `ppp-vpn-drop-publishes-home` | Passes, also with a confirmation of `any` |
| `own-offer-leaks-home-after-drop` | Passes |
| `confirm-after-vpn-is-for-ever` | Passes. Its first run failed in set-up, as five lookups did not settle in a network that was seconds old |
| `withheld-kubo-ends-other-names` | Passes. It now also demands that the withheld Kubo's name stays unpublished |
