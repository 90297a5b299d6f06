# Time-outs after a quick restart

Two tests on real processes timed out with `holders_catching_up` after every member had restarted on its own disk. Both seemed to be the cost of [the rule for absences](absence.md). Printing each member's tally and each reader's evidence showed that neither needed an unconfirmed answer, so no test has changed.

## An upgrade from the first releases

`TestUpgradingFromEachRelease` failed in both runs for 3bba735 and 29c9538. Releases before 664b5929 took no notes of the clock, so the migration left the start of the absence unknown. The one member that had left then counted as having run during it, and every record stayed unconfirmed until that member lapsed.

| Source for the time | Judgement |
|---|---|
| The file's last modification | A plain copy of an old backup would pass for new |
| The newest announcement in the saved list | A liar can date its own ahead |
| When the store last took another owner's record | Chosen. It is by the holder's own clock, or is the record's date less the allowed skew, so it errs early |

In a quiet community that time may be long ago. The member is then in doubt as after a long absence.

## Twelve of twenty come back

`TestKillAndRestart` failed in 8 of 44 runs under `-race` on four busy cores. The first guess, that members had been killed before they wrote their time down, was wrong: all knew that they had been off briefly, and only said that they may lack records.

The readers were at fault. They had polled the others while those were still starting, so only 19% to 38% of their polls had a reply. With warnings from busy peers that passed for an overload, although 12 of all 20 members had answered the lookup in time. The reason was misleading, since a lookup blames catching up whenever most answers are unsure.

The polls are there to show that more members answer promptly than Sybils explain. A majority of the whole list shows that directly, so it now counts once the silent have been asked again. Liars gain nothing unless they are most of the network. If half or fewer come back, a reader still waits for its polls to ripen. With the change, 16 of 16 runs passed, four at a time on the same cores.

## A missing line in the log

`TestScripts/invite` once waited in vain for "caught up". That was logged only at the end of a round, but a member can also stop being behind between rounds. It is now logged wherever that happens. The failure did not come again, so this cause is from reading the code.
