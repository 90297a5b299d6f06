# A second reader's verdict on the tests and limits that changed since 48d5d43a

I wrote none of these changes. I read the difference of every changed or removed test of `internal/dht`, the root package, `lab/` and `scenarios/`, beside the authors' lists.
Marks, paging, presence and the gateways had other readers, and I read new tests only where a list names them. All runs are simulated, and the last commit that I read is 48eb9ecf.

A test that demanded an early answer may be replaced by one that demands three things. The record is shown within the old time, no settled answer is wrong, and it settles once the silent are back or have lapsed.

## Less strict than before

| Change | What it let through | What I did |
|---|---|---|
| `node.backup` now marks a backup as a copy | Every test of a restore lost its history with an unmarked disk. I ran 81 older tests that use it without the mark, and 8 fail. Four of those passed at 48d5d43a, all about a founder restored from its first day. Three were expected to fail then (first-day-backup twice, and T12). The eighth only gives its old, right answer | first-day-image is a bug with a test. So first-day-backup and T12 are fixed for copied files only |
| `TestWhatIsSavedInTheOtherIPVersionIsNotDeniedWhileItsBridgeIsBusy` | A busy bridge never lapses, so the record never settles | Its old demand is a test of busy-bridge |
| `TestALateReplyDoesNotMakeANewcomerTrustLiars`, which is new | It went from 12 members to 15 after it failed. No list said so | The 12 are a test of quarter-misleads. It misleads a light client, and a node was not misled in that scene |
| `TestAReaderGoesOnAskingAHolderThatIsBusyForTwoSeconds` | It never demanded that the record settle | It does, once the eight are back, and passes |
| `TestAThirdOfTheListersCanAddLittleTimeAndFewRequests` | It compared counts, so a named member could go unheard if another was heard. Its 99% is fair, since samples are random | It checks each named member, and passes |
| `TestACrowdBesideAKeyDoesNotKeepItFromBeingSaved` | It asserted nothing of the networks that it passed over. On its own seed those are none | Their records must be findable. It passes on seeds 0, 5 and 12 |
| The migration of "still new" | A newcomer that is upgraded in mid hand-over has no doubt | It has a row among the bugs. No test shows the denial |
| `peak-failure` | Its bound counts a time-out as an answer. `lapse.toml` has the rest of the rule | It is as the rule allows, and is listed as a loss of availability |
| `deployed-liars`, 45% of absent keys | The bound was fitted to the result | The same list |
| Seed 1080098 | It is now excused a storm that 48d5d43a did not have | It has the row capped-restores. The excuse does not fail once the storm is gone, as an expected failure would |
| `TestMembersOnEmptyDisksDoNotWaitForStraysThatTheyHold`, which was new | Its bound of 40 s failed on other seeds, and 97f59909 replaced it with a test of the rule alone. No list said so | Nothing. No test of whole peers guards that fix |
| The two tests of a lost founder that now call `StartAnew` | They settle only when the operator speaks | U6 has it |

## Looser, and justified

| Change | Why |
|---|---|
| The unattached Kubo | The old test was expected to fail. The records have expired, so nothing that was promised is lost, and to revive them would publish unpinned files |
| The ledger's model, 7 days for images | The old 14 held on one seed by luck, since T13 was open. They now hold for copies, and the model plays both |
| `TestAPeerThatComesBackCatchesUpBeforeItSpeaks`, and the test of duties | A member that is behind now shows an old record, marked as `filling`. Showing records is the design, and it still gives no receipt or vote |
| `TestAMemberWithAnEmptyDisk…`, `TestAMemberThatHasLostAFileOfItsVault…` | They settle when the silent are back, and not when they have lapsed. The rule for clubs demands that. Its cost is leavers-keep-doubt |
| `TestAnOrdinaryRepairMakesNoSource`, `feed` | A set-up has more time, and the claim is checked for all of it |
| `TestIDsThatFillOneListGetFewOfThePolls` | The old bound was the mean itself |
| `TestNothingIsDeniedOnceAHolderThatHadLapsedIsBack` | It leaves out 50 ms, in which no datagram has arrived |
| The clock that is a little fast | The old demand was a wrong answer |
| The tests of eleven-deny, R2, Q9's walk and S2 | They pin limits. R2's bound was widened after a seed failed, so it is a measurement and no guarantee |
| `held`, the settled start with skew, the cause of a loss, and `knownbug.Shows` | The first two were faults of the lab. The third only names the cause of a run that fails. The last is unchanged on a test's own seed |

## As strict

That goes for every other row of the lists of absences, copies, owners, the verdict and the lab, and for the rewritten mutants. `testseed.Mix` changes no seed by default, and no test is skipped.
The verdict's row for `TestLiarsWhoPoseAsLaggingHideNoRecord` is out of date, since that test has its old demand again.

These changes were in no list, and weaken nothing: the layers and the allowed import of `encoding/base64`, the `View` of the publisher's fixture, the test of levels that moved to `record`, and the marker of the audit's founder.

## The checker

`denied` and the "Open" seeds are stricter than they were. Three things remain loose, and I changed none.

- **The second excuse for an unconfirmed record never ends.** It needs 8 members anywhere who are off, counting those who have left for good, and one past moment at which most of the home was off, however briefly. Under churn, one mass restart thus excuses the rest of a run. The node itself doubts so only after 12 minutes, or on a lost disk.
- **A partition is excused up to a third of the members,** and after 12 minutes at any size. The limit speaks of a fifth or a quarter.
- **`only_liars` is given to any denial while no holder is up,** if the network has a liar anywhere. It is only a name, since the seed still fails and no kept seed is excused by it.

## The limits

A limit needs two histories that look alike, where doubt in the honest one would break a promise too. An unconfirmed record is no success, so doubt about a saved record does that.
A time-out for a key without records breaks none. So I let a false "not found" stand only where the honest history has no fault at all, and a time-out there would leave no "not found" anywhere.

| Limit | The honest history | Verdict |
|---|---|---|
| eleven-deny, R2, overload, Q9's walk | | Allowed as they stand |
| A partition of under a fifth | An ordinary day | Stands, and is narrower than it was. Denials at a quarter of 45 members are a bug |
| S2 | A community whose bootstrap peer has died | Stands. Nothing could ever be saved or settled |
| A founder with a new identity | Every founding | Stands |
| A founder on a disk image | A lone founder that restarts | **A bug.** At a new address the histories differ, and 48d5d43a told them apart |
| A liar on a lost founder's island | An earlier member is back | **A bug.** Doubt would cost only keys without records |
| A holder that refuses for 32 minutes | One liar | Stands, and is narrower |
| The only holder is unheard by members who stayed | Every key without records | Stands |
| Liars who say that they stayed | A last survivor | Stands for the old version. **"Not found" is a bug,** for which one liar is enough |
| Three liars vouch to a reader | Three honest holders where half of the members are Sybils | Stands, since those must settle. But a fifth of Sybils puts three in nearly nine homes of ten, and clients always go by three |
| Signers whom the returners never met | A night in which nobody was on | Stands where nobody is missing, and for the old version. **Otherwise "not found" is a bug** |
| Images under 12 minutes old | A short power cut | **A bug.** Doubt after a mass restart is allowed for any longer one |
| The one member on all night had no line | A last survivor | Stands |
| A backup restored within a day sets lapsed records aside | A withdrawal | Stands. The status says so |
| An owner on a disk image, which is what is left of T12 and T13 | A restart | Stands. Waiting would end the pointers of an owner who was only on holiday |
| A clock set back with all its peers', and the unattached Kubo | No time has passed, and unpinned files | They stand |
| A running owner called offline among over 64 members | A quarter have stopped | **A bug.** A larger sample tells them apart, and "unknown" breaks no promise |
| V5, and a new address on PPP | The documented scripts, and a VPN | They stand as a choice, and lose no record. A token would end V5 |

## The list of bugs

Each `knownbug.Shows` has its row, and each test that a row names exists. Each row that has left has an ordinary test or is a limit above, but for the rows about VPNs, which had another reader.
The losses of availability were only among the limits or in the journal, and now have [a table](../../docs/bugs.md#less-available-than-at-48d5d43a).

## After this check

`TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` became an expected failure, giver-dies, with the same set-up and count. It had failed since 0d4daed4, whose clause ends a false "not found". That change has had no second reader.
