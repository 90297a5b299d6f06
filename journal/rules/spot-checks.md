# Spot checks

These were the rules in full at 1b7f746a. [The design page](../../docs/design/spot-checks.md) is the one that is kept up to date.

A busy reader asks for a few keys again and again. If it has read a key in the last 10 s, it asks only three of the holders, and returns the same versions if they still list them.
Anything else, silence included, leads to an ordinary [lookup](../../docs/design/lookup.md). The code is in `internal/dht/query/spotcheck.go`.

## When one is made

| Condition | Why |
|---|---|
| The ordinary lookup began at most 10 s ago | A spot check never prolongs that, so nothing older can be returned. |
| It heard all of the home but at most 3 | A saved record has 8 signers, so it heard at least 5 of them. A reader on one side of a partition makes no spot checks. |
| It met no crowd, cache, heavy loss or unsure home | Those need the whole procedure. |
| It found a record | Not-found is always read in full. |
| The call asks for a first page, and is neither a watch nor `--explain` | So `--explain` always asks the whole home. |

The three are drawn at random from the holders whose answers agreed with the result. Those must be most of the home.

A key with more owners than a page has gets a new lottery each time, as [ever](pages.md). The check passes if every version on the new page was settled in the last 10 s, and the seniors are all there.
A key with hundreds of owners would seldom pass, so it is not tried.

## What a liar can do

The promise of freshness rests on the ordinary lookup alone: an update that is a minute old was saved 50 s before that began. The three holders are asked so that a change shows at once, as it nearly always does otherwise.

- If all three lie, they hide a change from that reader for up to 10 s. With a fifth of Sybils the chance is under 1%.
- One that stalls or differs costs the reader at most two thirds of a patience, before the ordinary lookup begins.

Expired records and those below a [high-water mark](marks.md) are left out as from any answer.
