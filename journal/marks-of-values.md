# Marks that are never dropped, and a mark for a pointer's value

Two ways were left for a reader to go back, although it had kept its data folder.

## A full archive

The archive stopped at 256 MiB, and a page that overflowed then put its oldest marks under a floor. A floor lets later renewals through, so an owner on a backup could show an older edit.

| Option | Outcome |
|---|---|
| Let the floor compare numbers | Tried before this change. It did not cure the bug, and broke three tests, since it hides every renewal of an old edit |
| **Grow without a bound** | Chosen. It deletes the bound and the shedding |
| Chain overflow pages | Not built. It would grow more smoothly, and needs a new format |

Measured once, on a real disk and three shared cores: 14 million marks took 512 MiB, and all 140,000 that were sampled came back exactly. The slowest fold, of half a million marks, took 6.2 s. A real fold has about 3,000, but the one that doubles the file copies all of it, and other writes wait for that.

**The price.** Doubling needs free room for the new file beside the old. Without it the fold fails, and the node reports a failing disk until there is room. Liars can add a few dozen marks to each lookup of a key that they hold, so a busy reader's file is bounded only by 16 days of its own lookups.

## A late restore

A renewal's number is at most 14 days behind the clock. So a backup of 18 days signs its old value under a higher number than the reader's mark. On real nodes a reader that had seen the newer value got the older in 19 of 20 lookups.
The record already carries the time at which the user set the value, in its claim.

| Option | Why not |
|---|---|
| One more field in each mark | Every mark and every page of the archive changes format, for a few pointers. The field would also expire with its mark, after 16 days, and a restore can come later |
| Order a pointer's versions by that time, in place of the number | The promise is about numbers too, and both do not fit in 64 bits |
| Keep such marks in memory for good | Nothing would bound them |
| **A second mark under a derived key** | Chosen. No format changes, so all earlier stores open as they are |

These marks have a made-up owner, which gives them a floor of their own that never expires, and a date in the archive that no cutoff reaches.

A mark that lasts for ever must not come from the future, or an owner whose clock was once fast could never be read again. So it is capped at the version's time of issue. Only the mark is capped, and not the version that is compared with it, since otherwise a clock that is set back would hide renewals.

**A wrong guess.** I first gave the made-up owner the tag 1, which tests and the benchmark use for real owners.

**What is left.** A reader that never saw the newer value takes the old one, and so does one that saw it only under an earlier release. One that did see it times out until the pointer is set again.
