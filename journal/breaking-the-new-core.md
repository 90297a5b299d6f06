# Breaking the new core on real processes

Someone who had not written the rule for absences, the seal, the lineage or the verdict ran them under load and in small clubs. The scripts have become [the checked history and `clubs/`](../lab/scripts/README.md).
Other work kept the machine's load between 40 and 470, so every time and share below is rough.

## What is promised, and what checked it

| Promise | Checked by |
|---|---|
| The four of [promises.md](../docs/promises.md), and that calls end, publishes get saved and members catch up before they serve | `load5.py`, with all 37 rules of the earlier checker |
| An unconfirmed record is never forged, invented, expired, prolonged, revived or a rollback, and binds its reader | `check5.py` applies those rules to them. They are never a success, and never answer `lost` |
| A time-out has a documented reason, no cursor and at most 20 records. A node shows nothing that it has itself withdrawn | Two new rules there. Nobody has shown that they can fail |
| A folder is the node's own after a kill, a rename, `chown` or `chmod`, and a copy is told apart | `clubs.py` |
| A new community, an upgrade and a night off leave absent keys "not found" and records settled, while under 8 are missing | `clubs.py` and the earlier `diary.py` |

Not tried: a twin, real liars in a club of different hours, disk images, the gateways, and a power cut of a lone founder.

## Histories

Each had a fresh seed, 20% liars, 5% blocked pairs, 1% loss and a node's restart or replacement every 8 s. The shares are of single calls on a healed network that failed or took over 5 s. At 48d5d43a the first row's faults gave 1.7%, 3.6% and 1.2%.

| Seed | Build | Faults | Saved keys | Absent keys | Publishes | Broken rules |
|---|---|---|---|---|---|---|
| 5212268 | cdfbc961 | kill, pause, cut, old, empty, owners, all | **68%** | **82%** | 14% | `lapsed` 3, `lost` 2, `never_saved` 21, `overdue` 144, `short_page` 6, `success`, `watch_behind` 88 |
| 9869536 | b699e6c7, placed IDs | starve, power, late, squeeze, wave, deaf, loss | 3.1% | 33% | 1.1% | `lapsed` 6, `short_page` 8, `success`, `watch_behind` 38 |
| 6199778 | With the cure below, and liars about absences | empty, all, kill, old | 2.6% | 18% | 0% | `success`, `watch_behind` 12 |
| 9564809 | With the cure below | kill, pause, cut, owners | 0.5% | 1.2% | 0.3% | None |

**No answer was wrong in any of them.** `missing_in_partition` and `lot_of_liars` held wherever they were tested, the first in 21 and 342 answers. In 9869536 the lead `only_liars_signed?` showed for 84 of 7,629 proofs, which have only the 8 closest receipts.
The first history has no unconfirmed records, through a fault of the adapter, and its cores were overfilled. Three more were stopped unjudged once they had shown its fault again: 1512435, 5566884, and 8782076, which had extra logging. So had 6199778.

The last two first gave `invented` 21 and 8 times. All were unconfirmed pointers, which have an empty `addresses` beside their `value`, as documented. `check5.py` now ignores that empty list for pointers, and still compares the value. The same histories were then judged again.

## Members waited for strays that they held

After most of a home came back, its members did not sign for up to ten minutes, and each further fault began that again. The first guess was the liars, who owe for ever. A log of each member's tally showed the honest members who had stayed.

A network of 30 to 60 has outgrown one home, so every holder has strays. It owes each until three members have acknowledged it, and forgets a lot of acknowledgements whenever a member comes back. Under churn it always owes. The returning member had fetched those records from others in its first 20 s, and lacked 0 of the 8 in nearly every sample.
Yet all ten holders counted as owing and giving, none as having stayed, and one missed record in three minutes kept it behind. The rule that this one replaced had looked at the sample.

Now a source that has nothing left to pull, and whose sample the member holds, is not giving. Three or more such who stayed are heard out. Fewer are not, since a sample can miss what a sole holder has. Two liars can make up the three, but they could already outvote one holder.

| After 15 to 21 members came back on empty disks | Before | After |
|---|---|---|
| Members still catching up about 70 s later | 21 to 25 | 1 |
| Lookups that time out as `holders_catching_up` then | A third to a half | None |

The two halves were not measured apart. Counting a source as heard out within its own radius was considered and not built, since each would still have owed for two fifths of the keys.
A test of whole peers took 35 to 55 s with the cure and 55 to 60 s without, so a table test of the rule took its place.

## Clubs

| Story | Result |
|---|---|
| New clubs of 2, 3, 7, 8 and 12, with a client | All answers right at once |
| A lone founder with a client, after a night and a stop, kill, rename, `chown`, `chmod` or hard-link backup, or on tmpfs or a remounted overlayfs | Right within 15 s. Lookups in the first 10 s can time out, as at 48d5d43a |
| Clubs of 1, 3 and 12 that 48d5d43a founded, upgraded together, with up to 3 leavers and a night | Right within 12 s |
| 7 of 12 or 2 of 3 leave at once | Unconfirmed for half a minute, as documented, and then right |
| Nights with leavers, a fortnight off, members who first founded a community by mistake | Right within 15 s |
| Two diaries of 7 evenings (seeds 41136 and 94495), with 12 and 4 members, restores and new IPs | 4,790 lookups judged, and none wrong while a holder was on. All 281 absent keys got 404. Among the 4, 53 answers were old or empty while every holder was off, and nothing there can be saved |
| **A night with one leaver** | Every lookup in a node's first 5 s failed with `no_peers`, which 48d5d43a answered. "Nobody is left" held of an empty list. Fixed |
| The same | A right clock was blamed as `wrong_clock` until it was agreed. That is now `unverified_network`, with no test of its own |
| A lone founder's folder is moved, or its files are touched, or its empty files deleted | `store-lost`, and absent keys time out. The changelog has the step for a move. The other two also spoil the seal, which is the safe side |
| All 10 folders are moved in a night, and one member has left | Everything is unconfirmed. By the rule that lasts for 48 hours, since nine restored disks and one holder look the same |
| All of 3 members' clocks are set back 40 minutes, and one has left | Absent keys time out, and the leaver's record is unconfirmed. By the rule that lasts for 32 minutes |

## What is left

[bugs.md](../docs/bugs.md) has the rows. After a restart of all or the loss of many disks, absent keys fail far more often than at 48d5d43a, as `network_split` or `holders_catching_up`. The first is probably the silent liars and the members whom churn has replaced, who are soon 8, though that was not traced.
After a restart of all, nobody has stayed, so the cure above does not end the doubt, and that took about 80 s. A second fault meanwhile sent 11 members who had been signing back to catching up.

`TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` has failed since 0d4daed4, which made a source needed while it is being pulled from. Absent keys then time out for 18 s if it dies. The test passes without that clause, which was added against a wrong "not found", so it was left in.
