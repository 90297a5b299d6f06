# One rule for a member that was away

[The design](../docs/design/absence.md) has the rule. Figures are simulated and from one run, unless they say otherwise.

## The problem

Two rounds of fixes had not shortened the list of wrong answers by holders. Some of the tests came in pairs that send a member the same packets and demand opposite results: a busy holder of updates and a busy liar, or a paused holder and one that has left. Each timer (15 s, 1, 3 and 10 minutes) served one test of a pair, and let the other give an old version or "not found".

On real processes at 48d5d43a, a club's morning members denied its evening's records in 100 of 100 lookups, and eight restored members denied saved keys in 170 of 180.

The choice is now to wait, and to say so. That became affordable when lookups could hand over unconfirmed records.

## The threshold for listed members

A model of 200,000 random homes compared four thresholds. Each cell is the percentage of homes when half, or 70%, of the honest members return together.

| A doubt ends with | Wait, no Sybils | Wait, Sybils silent | Wait, Sybils owe for ever | Wrong, if Sybils vouch and all honest holders stop in mid hand-over |
|---|---|---|---|---|
| One member's word, about as before | 0 / 0.1 | 0 / 0.4 | 0 / 0.4 | 99 / 99 |
| **More who stayed than owe** | 0 / 0.1 | 0 / 0.4 | 19 / 52 | 12 / 39 |
| More than all the unheard | 0.6 / 3 | 36 / 66 | 36 / 66 | 6 / 27 |
| Over a third of the home | 23 / 60 | 58 / 96 | 58 / 96 | 3 / 3 |

The second row was prototyped, and ended U3 and liar-ends-doubt. An exhaustive model of three members showed that it needs the disk to remember who is owing, and the crash-vector rule. The model does not have the three shortcuts below, each of which came from a failure.

| Change | Without it | With it |
|---|---|---|
| Most bootstrap peers, or 8 near members, being settled ends the doubt | At a founding only the founder has stayed. Among 39 members with a fifth owing, all 43 absent keys timed out, and lookups took 3 s | None of 107 did in three seeds, and the median was 0.4 s |
| Only a source that has given something keeps a member from signing | 73 of 78 first publishes failed in that network | All 68 were saved |
| One who stayed, and has given another owner's missed record, speaks for the silent | On real processes, after 20 of 32 members returned to one holder, 1,860 of 1,860 lookups of absent keys timed out from the second minute | None of 1,816 did. The readers' later rule for a split network makes them time out again |

The last gives up something. A liar that is the only member to have stayed can hand over an accomplice's record, and deny the rest. That is no worse than at 48d5d43a, and it never counts against a holder that has answered.

## Members who have lapsed

The prototype forgot a member when it lapsed, so it did nothing for the club.

- **The lists' own lapsed members were not enough.** They are forgotten after 150 minutes of running. The morning would deny again by noon, and an evening that had seen the morning leave would deny the next day. So a member keeps its own list, on disk, for `max_lifetime` of running.
- **The lapsed cannot be counted against those who stayed.** Under 30% churn an hour they outnumber them seven to one within a day. So one member without a doubt is enough, and so is one liar.
- **Each member's own deadline would never come.** Members that are off every night would begin 48 hours anew each morning. They now pass on since when somebody has been on.
- **One lapsed member would be the strict choice,** since it can bring in seven newcomers. Soak seed 2000055 has that. But three friends of whom one is off would then never be told "not found". A quorum is needed, and the rest is a limit.
- **A lone server hears nobody all night,** and cannot tell that its line was up. Treating that as any absence made every record unconfirmed in the commonest club. Treating it as none let a laptop without a line vouch for the night. It now settles records and not absences, and a change of the machine's addresses makes it an ordinary absence.
- **A doubt can be laundered.** Thirteen newcomers who joined together outnumbered those who warned them, and a member whose list was older than the evening's members counted too few. Each became sure, and that ended everyone's doubt. These two were found by reading, and have tests. Letting all inherit from all has the opposite fault, that a club which comes back whole keeps itself in doubt.

## Keeping records settled

A record is in doubt only if a later version may exist. That is not so if it was signed after the return, or if its owner has been heard out. In a club that leaves the records of absent owners and of clients, until their next renewal.

With 70% of 100 members off for 41 minutes, beside a fifth of Sybils who owe for ever and ignore readers, 99.98% of lookups were shown their record within 5 s. In the 33 minutes after the return 35% did not settle, and the median took 3 s. A key stayed unconfirmed for 91 s at the median and 26 minutes at most. All 117 publishes were saved, and afterwards every lookup settled.

## A holder that comes back

When a sole holder of 4,000 records came back from a lapse, 35 of 128 lookups were denied. Showing a key's only record while catching up left 3, 15 and 5 on three seeds. Some of those began before the holder's first datagram had arrived. In the rest it was turning readers away while its neighbours pulled. Neighbours now need a returning member for its first minute, and none is denied on five seeds. A full comparison with every returning member was rejected unbuilt: most are only out of date, and 28 neighbours would each walk the whole difference.

Showing all records while catching up broke the corrections of a key with 100 owners, in the prototype. Showing one let a member on a disk of any age settle a lookup among Sybils, so readers take such a record as unconfirmed unless the home is whole.

A holder in another zone was to put its announcement into its offers. The pass that it shows proves its address already, so nothing was added to the wire.

## What else failed

- **An answer names three holders.** The prototype stopped counting as a replica if it awaited more, and then hid its records. One flag, `outdated`, says the same and hides nothing.
- **Liars could claim any radius.** All 28 Sybils among the 140 members that a newcomer calls on then counted as having stayed at each of its keys. Only near members count now.
- **Members that awaited each other** named only each other as indispensable, and a lookup settled without the paused holder on one seed in five.
- **Counting afresh after each turn of each source** took 54% of the processor time in a soak seed with 360 members, most of them back at once. A review now looks each member up once for all its points, and follows only a source's end. That takes 5%.
- **Refusing to sign fed on itself.** In a network of 100 that published 3,000 records as it was founded, holders were busy, newcomers took that for much to come, and the retries kept them busy. Up to 1,536 publishes failed, against none before. With no refusing at all none did. Asking for a source with much to give did not cure it, and nor did never going back to refusing. It took those, and as many such sources as members who have caught up. The simulator's newcomers also all say that they have lost a disk, so each made the rest compare again.
- **Ending a round while a newcomer is being filled** would have deleted `filling.go`. The newcomer would then count towards a quorum with an empty store, so that was not built.

## What it costs

A home on old disks, with one holder of 1,500 updates at the least cap, serves after 91, 124 and 93 s among 12, 21 and 54 members. That was 68 to 90 s. A member writes about 80 bytes a minute, and `Compared` has 20 bytes more.

The package has about 6,100 lines without its tests, against 5,624, so the aim of fewer was missed. Lagging, debts and gaps took 449. The rule with its count, the lapsed, the proven edits and their migration take about 900. Four of the old timers are gone (`briefly`, `neededFor`, `indispensableFor` and `secondLook`), and `saveGap` is new.

## Two old rows

Soak seed 1300201 has no violation. Three of its lookups say "not found" of saved keys, which the checker excuses: it counts 15 denials in all with no honest copy left. On real processes, eight restored members beside six paused ones deny nothing.

Members once served without some of a hoarder's records, in the audit's `founding` with seed 90417 on an overloaded machine. The same play and seed on five busy cores had none in 429 checks, but for three records that a full store had no room for. One member did not serve in a calm minute, which was not traced.

## Other seeds

Running the package's tests on other seeds showed five faults that were older than this rule.

| Test | Cause | Cure |
|---|---|---|
| `TestHoldersCopyAKeyInItsOrder…`, on 8 of 10 seeds | Owners who came within a millisecond were ordered by their keys, and a holder copied a key before it had learned the order | Both are mended |
| `TestAFarHolderNotices…`, on 4 or more | It asked members who had yet to pull the copy, and did not look for five minutes after the false alarm | It asks those who seem to have acknowledged it, and 8 must lack it |
| `TestAHolderThatReachedBothSides…`, on 2 of 16 | The pulls of members who had stayed filled the only holder's cap, and it turned readers away before it began to push | Members need a holder that they are still pulling from, which left 1 of 20. It also serves such readers first, which left 0 of 30 |
| `TestAStrainedMember…`, on 1 | A strained member wanted 8 of a sample that was mostly dead | It also serves if most of its roll call answers |
| `TestOneOwnerInACrowdedHome…`, on 1 | The test's key fell to none of its six holders | [The test](test-changes/absence-since-48d5d43a.md) |
