# Repeated runs of the tests that use real time

Every package that uses real time, sockets or other programs was run again and again under `-race`, side by side, on 32 cores
with a load average of 100 to 240. This page has the cause of each failure. [Another](test-changes/repeated-runs.md) has the tests that changed.

## `TestKillAndRestart`

The product was at fault in two ways, and the test also needs cores. Lookups timed out as `holders_catching_up` after 12 of 20 members were back. Printing each reader's
evidence showed that nobody was catching up, and that all 12 had answered with the record. The reader's polls were from while the others were
starting, so under 40% had a reply. [The rule that a majority outweighs the polls](quick-restarts.md) was meant for that, and did not apply:

| Why not | For how long |
|---|---|
| [The reader's list was young when the lookup began](bugs/lookups/list-comes-of-age-during-a-lookup.md) | That lookup's 8 s. One that began 0.7 s later on the same node settled in 1.3 s |
| [The others had warned of an overload while they started](bugs/overload/warnings-outweigh-a-majority.md) | 20 to 23 s after all 12 served, for all 13 lookups that were repeated until they settled |

Both are fixed, and the test has not changed. **It still fails on cores that are starved enough.** Every time-out that was traced with the fixes had one of two causes:

- The reader itself had been over a second behind with its socket. It then does not settle on 12 of 20 for ten seconds, since it may have missed the others' replies. That is meant.
- The reader was strained, and its budget of retries kept the lookup from the two rounds that the rule needs. That is open. Waiving the rounds would settle on a bare majority during an overload, and has not been tried.

| Copies of the test, under `-race` | Failed before | Failed with the fixes |
|---|---|---|
| Four at a time on four cores, with other work on them | Not run | 0 of 12, and 3 of 4 once more copies shared two of the cores |
| The same, beside 30 busy loops | 2 of 8, both from warnings | Not run |
| Three at a time on one core | 4 of 6 | 4 of 6 |

So the evidence for the fixes is the traces and their own tests, and these counts show no gain. With the fixes, the longest time-outs lasted 35 s, on one core. No answer was wrong.
The reason `holders_catching_up` is misleading here, since a lookup gives it whenever most answers are unsure.

## `TestBitTorrentAtHome/a_client_that_takes_only_uTP`

The product was at fault, at any load. [One handshake by uTP was taken for a refusal](bugs/leases/one-handshake-by-utp.md), and qBittorrent refused 6 of 2,000.
The log does not show whether this run met that, or half a second of silence, which had the same effect. The fix covers both.

## `TestBitTorrentAtHome/aria2_with_a_bare_magnet_link`

The product was at fault. [An aria2 that was slow to say that it had no metadata was published as a seed](bugs/leases/slow-aria2-called-a-seed.md).

## `TestEveryCallerOfABusyNodeGetsItsMarksItsBlocksAndItsOwnPublishes`

The test was wrong. It keeps 120 callers at a node, which may all get `ErrBusy`, and failed when its own next lookup got that too.
A node is meant to refuse a lookup that would queue for too long.

## `TestANameOutlastsATrimThatComesBeforeItsOffer`

It failed with "the disk does not keep up", on a disk in memory. The node cannot tell a writer that gets no processor from a slow disk.
The test no longer runs beside the package's others. The message still blames the disk.

## The lab's runs on real processes

These need cores, and nothing has changed in them. They are `TestRunOnMachinesResumesAfterAnOutage`, `TestRunSaysWhenAnEclipseRulesOutThePuzzle`,
`TestRunHasThePuzzleWithAMintedEclipse` and `TestRunUnderFirewallFaults`. Each starts dozens of nodes, and gives them a fixed time.

Every failure missed only `lookups.count`, and none had a violation. The reports that print the count had 26 to 36 lookups for a bound of 40, and 40 for one of 100.
In each, 4 to 22 of the publishes before the measured time had not been saved. Lookups of those keys count as absent, and not towards the bound.
`make test` runs this package apart from most others.
