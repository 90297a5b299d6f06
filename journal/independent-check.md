# An independent check of protocol 4

A reader who wrote none of the code listed what the brief, the README and `docs/` promise. It recorded what clients sent to real nodes and got back while those failed under load, and held the record to each promise. The reader was a model.
The tool is [the checked history](../lab/scripts/README.md#the-checked-history), and the names in the tables are [its rules](../lab/scripts/history/rules.py).

**All three histories failed.** Among their 114,000 lookups no record was forged, expired or rolled back, no publish was falsely saved, no signer lost its copy, and no answer was stale on a healed network.
The wrong answers were of two known kinds, both during outages. But several promises of availability were broken, and a busy owner let its records lapse.

## The runs

Each fresh seed ran once, on the product of 095a9411. The three ran side by side on ten cores, which were about 40% busy. Each began with 36 honest nodes and 20% liars among the members, and had 5% of the pairs blocked and 1% loss.

    lab/scripts/run history --nodes=36 --seed=1965721 --faults=kill,old,empty,pause,cut,late,starve,thin
    lab/scripts/run history --nodes=36 --seed=2643814 --faults=squeeze,loss,wave,exodus,all,move,owners,deaf
    lab/scripts/run history --nodes=36 --seed=3321187 --faults=bridged,swap,bridged,power,sole --calm=170

In two ways these are harder than the brief. The history's churn replaces over 100% of the nodes an hour, where the brief has 30%. And the liars stay during an exodus, so they were about 26% of the members in the second half of the second run.

| On a healed network, calls that failed or took over 5 s | 1965721 | 2643814 | 3321187 |
|---|---|---|---|
| Saved keys (`success`) | 4 of 5,071 | **171 of 6,419** | 88 of 9,748 |
| Absent keys (`absent_answered`) | **26 of 600** | **192 of 614** | **412 of 1,032** |
| Saved keys through honest gateways (`gateway_success`), with `--via` | **19 of 129** | **26 of 160** | **79 of 195** |
| The same by plain HTTP | 0 of 401 | **17 of 476** | **12 of 717** |
| Publishes, counting only failures (`publishes_saved`) | 4 of 1,014 | 4 of 1,161 | 3 of 1,583 |
| Saved keys in lists, for which no rule sets a bound | 11 of 2,146 | 315 of 1,764 | 352 of 2,772 |
| Saved keys within 15 s of an overload, a wave, a move or an exodus, likewise | 376 of 1,465 | 195 of 1,467 | |

| Other rules that were broken | 1965721 | 2643814 | 3321187 |
|---|---|---|---|
| `missing_in_partition` | 0 of 380 | No partition | **3 of 1,752** |
| `short_page`, in pages | **5** | **2** | **9** |
| `never_saved` | 0 of 74 | 0 of 18 | **104 of 703** |
| `lapsed` | 0 of 297 | 0 of 654 | **4 of 803** |

Every other rule held, and each had cases in the first and the third run. With `--can-fail`, 47 of the 49 rules complained more on the third history. `absent_answered` and `gateway_success` have one case each, which was already broken there. All ten new rules complained on a short trial history of 20 nodes, which had passed.

## What broke, and why

**A busy owner's records lapse, which is new.** In both the second and the third run, the owner of the library of 1,300 keys stayed at or near its upload cap for minutes. Lookups took about half of that, and repair a tenth to a third.
In the third run a pointer with a lifetime of 30 s went unrenewed, and readers got `just_expired` from 953 to 1,047 s. That owner had been running for two minutes, on a healed network. It is also the owner of all the cases of `lapsed` and `never_saved`, and it was a gateway too, which added to its lookups.
In the second run the owner was no gateway. Records of 240 s expired 87 s after it had restarted, and one was still not found six minutes and two restarts later. Only the lead `dark?` showed that, since `lapsed` excuses a version that was saved before a restart.
Slow libraries were known, but not that readers lose records through them. I did not trace how the owner orders its renewals. [That was done afterwards](after-a-fault.md#beside-a-library-that-the-cap-cannot-carry).

**`--via` fails where the gateway's own API answers, which is new.** 111 of the 124 that failed or were late had the reason `network_split`. A node that suspects a partition returns a page with a cursor and that reason, which counts as a success. `findRecords` makes the same page unconfirmed, [on purpose](breaking-public.md#what-broke).
But with churn and liars, 8% of the first run's pages of small keys had that reason while nobody was cut off, and one such gateway of two is enough. The records were shown as unconfirmed, and the command exited with 3.

**Absent keys time out,** mostly as `network_split`. That was known after an exodus, but churn is enough. In the third run hardly any failed between faults while up to 5 members had left, a sixth did with 8 to 10, and nine in ten with 14. Those who have left stay listed, and look like the far side of a partition.
After `sole`, which puts all but one member back on backups, absent keys failed as `holders_catching_up` for the 170 s that the run went on. That is the known row of soak seed 5013.

**The second run missed 99% for saved keys** after its exodus, mostly by refusals as busy. That is a known row.

**The three denials** were all of pointers that had been withdrawn, and were set again beyond a partition. That is a known row too.
The other row about partitions that liars bridge, in which the large side denied new records, did not show in three such cuts of 12, 14 and 14 nodes. Two earlier runs had not shown it either before its cause was mended, so this does not prove the cure.

**The short pages** all had a cursor. Ten were a node's, and most of those ended at the deadline, as is known. The other six were read with `--via` beside the false gateway. Its replayed records probably take places before the honest gateway shows that they have ended, which leaves 16 to 19 of 20.

### Leads, which fail no run

- In `sole`, 54 answers were stale, up to 30 s after the slow holder's delay had ended. That is the known bug late-holder.
- 37 answers called owners offline who were cut off with 12 nodes beside 41 members. That is a stated limit.
- 30 s after all nodes had restarted, a withdrawal was called saved on the receipts of 8 liars and no honest member, while most of those were catching up. That meets the letter of the first promise. Nobody read the key before its next publish.
- Four records of a list for once lived 3 to 4 minutes too long, after their owner and nearly all holders had gone back to backups from before those were saved. This was not traced.

## After the last fixes

The same three commands ran again on fresh seeds and the released core, on ten cores beside the whole test suite. **All three fail.** Nothing was forged, expired, rolled back, falsely saved, lost, stale or denied.
The rules about denials in partitions and stale answers, which the first runs broke, held. But late-holder is not cured, so its absence is chance. Seeds differ from the first runs, so the columns do not compare exactly.

| On a healed network, calls that failed or took over 5 s | 4752633 | 6781246 | 4120718 |
|---|---|---|---|
| Saved keys (`success`) | 2 of 4,823 | **413 of 6,376** | 70 of 9,899 |
| Absent keys (`absent_answered`) | 1 of 582 | **239 of 640** | **176 of 1,028** |
| Saved keys through honest gateways, by either way (`gateway_success`) | 2 of 496 | **89 of 603** | **37 of 933** |

| Other rules that were broken, in cases | 4752633 | 6781246 | 4120718 |
|---|---|---|---|
| `prolonged` | **15** | 0 | 0 |
| `never_saved` | **140** | **204** | **36** |
| `lapsed` | 0 | **3** | 0 |
| `short_page` | **16** | **46** | **12** |
| `watch_behind` | **2** | **6** | **17** |

**`prolonged` is new, and is a wrong result.** All its cases are one record. Its owner was a newcomer that started while the honest nodes' packets were late. Its log shows that after 36 ms it took its right clock for 9 minutes off, which must be the word of the liars, who were not late.
It dated a record of 90 s by that time, so the record stood for 10 minutes. It was found too late to cure. A cure has to wait for the late before it corrects a clock, and so faces the same trade as [late holders](late-holders.md).

`watch_behind` did not show in the first runs. The cases that I read were watches that went on showing a failure for over a minute after a fault. I did not find out whether the last fixes made that more common.
The cases of `never_saved` that I read were each run's one library, as in library-lapses.

## The promises, and what checks each

A rule in bold is new with this check. "None" means that no history checks the promise, and the tests that are named beside it were not run or read for this check.

### The brief and the README

| Promise | Rules |
|---|---|
| A record counts as saved only with signed receipts from 8 of its 20 closest reachable peers | `bad_receipts`, `false_saved`, `saved_without_receipts`, `lot_of_liars` |
| It stays findable until it expires, while one of those survives | `missing`, `missing_in_partition`, `lost`, `forgot` |
| No lookup returns a forged or expired record | `forged`, `invented`, `expired`, `prolonged` |
| No client accepts a lower number than it has seen | `rollback`, `revived` |
| On a healed network an update or a withdrawal shows after 60 s | `stale` |
| With 20% Sybils and 5% blocked pairs, 99% of the lookups of saved keys succeed within 5 s | `success`, `buried` |
| That holds with 2 million devices, 40,000 lookups a second, or 10,000 IDs around a key | None. Those are for [the lab](../docs/lab.md) |

### The further promises of [promises.md](../docs/promises.md#what-else-is-promised)

| Promise | Rules |
|---|---|
| Every call ends by its deadline with a documented status, and no node ends by itself | `overdue`, `status`, `crashed` |
| On a healed network publishes get saved, and a running owner renews in time | **`publishes_saved`**, `never_saved`, `lapsed` |
| On a healed network keys without records are answered as saved ones are | **`absent_answered`** |
| The first providers stay on the first page, and the cursor reaches every other, once | `senior`, `short_page`, `missing`, `twice` |
| A later provider's chance of the first page is no worse than another's | None. The lab has `unfair` |
| One owner's record never pushes out another's | `forgot`, but no store fills up in a history |
| Overload costs time, never a right answer, and ends with its cause | All rules, under and after `squeeze`, `starve`, `late` and `thin` |
| A peer behind a NAT is a full client, and no peer is indispensable | All rules. A tenth of the nodes admit only replies, and any node may leave |
| A peer on an old or empty disk catches up before it serves | `behind` |
| Upkeep is bounded, and upload stays under the cap | `over_cap`. Nothing here measures upkeep alone |

### The manual and the guides

| Promise | Rules |
|---|---|
| [Unconfirmed records](../docs/unconfirmed.md) come only with a time-out and a documented reason, at most 20 and with no cursor | `unsettled_form` |
| They keep every promise but freshness, and bind their reader | `forged`, `expired`, `rollback`, `revived`, `shown_withdrawn` |
| A caller who [shares a lookup](../docs/busy.md) gets an answer as fresh as its own would be | `missing` and `rollback`. Few calls coincide at the default rate, so it takes `--busy` or the script `lookups/shared` |
| Shards keep their node's marks, blocks and own words | All rules with `--busy`, and the scripts in `shards/`. **These three histories had no shards** |
| [Pointers](../docs/guides/pointers.md) and [light clients](../docs/guides/light.md) have the same promises | All rules for lookups |
| A library lists what it was told, a failed call for once leaves the offer before it, and a list of lookups has one line for each key | `library`, `failed_once_stands`, `bulk_lines` |
| [A watch](../docs/watching.md) shows changes and expiries, and lasts as long as its node | `watch_behind`, `watch_expired`, `watch_ended`. They allow 75 s, so the usual 2 s is not checked |
| [Who is online](../docs/online.md) is right within 65 s, those come first, and a peer's record has its present address | `false_online`, `false_offline`, `online_order`, `wrong_address` |
| Through [gateways](../docs/guides/gateway.md), `--via` returns nothing forged, expired or older than it has seen | `forged`, `expired`, `rollback` |
| With one honest gateway among several, it returns the newest version and misses no owner | `stale` and `missing`. A third of the calls also ask a false gateway, which replays and denies |
| Lookups through honest gateways succeed as others do | **`gateway_success`** |
| A gateway's answer is at most 10 s old, says how old, and is not kept beyond a record's expiry | **`gateway_age`**. `stale` and `missing` allow an answer only the age that it states, or 10 s with `--via` |
| "Not found" and time-outs are never given again | **`denial_reused`**, and **`gateway_age`** for `no-store`. `missing` allows a "not found" no age |
| A gateway drops an answer when it publishes under that key, or sees a newer version | **`kept_after_publish`**, `rollback` |
| A gateway limits each visitor and refuses private routes, and nodes fall back on gateways where UDP is blocked | None. See the tests of `internal/gateway/public` and `internal/via` |
| [A followed list](../docs/guides/care.md#blocking-for-everyone) stays in force across restarts and while it cannot be read, also at the gateway | **`blocked_shown`**. The script `blocking/follow` has the other doors, and a list that changes |
| [A public tracker](../docs/guides/public-tracker.md) gives a visitor the members, and the visitors of other trackers | **`tracker_missing`**, by HTTP only |
| It gives a visitor only at the address that it has proved, and ignores `ip=` | **`tracker_stranger`** |
| It takes a visitor who stops out of the record, and keeps to its budget | None. See the tests of `internal/gateway/visitors` |
| [`share --once`](../docs/guides/share.md) ends when its files are saved. `get` leaves the right bytes or no file, and exits with 1 only if nobody has it | **`fetched`**. A second provider of each file sends wrong bytes |
| `share` follows a folder's changes, and `get` resumes, and dials nothing inside the user's network | None. See `TestSharedFolders` and the tests of `internal/fetch` |
| [`join`](../docs/guides/club.md#when-nobody-can-be-reached) mends a club in ten seconds, and never lowers the size that a node expects | None. See `TestHealing` and `join.txtar` |
| [`forget`](../docs/guides/bootstrap.md#members-who-have-left) ends the wait for a member, and is refused for one that answers | None. See `forget.txtar`. Both commands help a network to heal, so calling them would make a history easier |
| The private tracker, the IPFS router, IPNS names, introductions and the rule for VPNs | None. See `interop/` and the scripts in `clients/` |

## Is any rule weaker than it was?

No. I read the judge beside the one that it was derived from, rule by rule. All 37 rules and all leads have the same conditions and thresholds. Two rules for unconfirmed records had been added, and `watch_expired` now sees every liar's record where it saw one.
The default faults, their sizes and their lengths are the same. Both judges then read the three histories above, without the lookups through gateways. The new one had at least as many cases of each rule, and as many breaches.

Both judges had these gaps.

- Failed lookups of absent keys and failed publishes were only leads, although both are promised. They now have rules, at 99%. So a history can fail today that passed before.
- `stale` excused an answer if only liars had signed the newer version, which [the promises](../docs/promises.md#the-violations) do not. It no longer does. I mended that after the runs and judged them again, which added two cases and no breach.
- `success` leaves out lists of keys, and calls within 15 s of a wave of joins, an exodus or an overload. The promise excuses only the overload. The report prints those classes, and the results above have them.
- `lapsed` does not judge a version that was saved before its owner restarted.
- `false_saved` is not judged within 20 s of a partition or of heavy loss, since a history does not know whom the owner could then reach.

The visitors' lookups count towards neither `success` nor `lost`, where they could only have hidden the nodes' failures.
[The list of changed scripts](test-changes/scripts-since-48d5d43a.md#a-second-reading) has my verdict on the rest.

### A second reading of the two tightened checks

A model that wrote neither change read both, and did not run `disks/power_cuts`. `stale` only gains a case, so it judges every answer that it did before.
`disks/power_cuts` now excuses an absent key only if it was withdrawn in a later round than the offer that the member signed for, or if the member signed for the withdrawal. The check before excused both too, so neither is weaker.
