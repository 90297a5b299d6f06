# Bluffers who were most of a home hid a key by answering the roll call

**Found by** a tester of the fix for [R2](r2-holders-put-out.md), which caused it, on real processes.

**How it showed.** Fifteen liars in a home of 25 listed two owners of their own and fell silent. When the reader asked everyone once more, they showed one of the two. Every lookup of the key then timed out.

**Cause.** A silent witness that had answered one roll call counted towards the majority for good, so the other owner stayed open.

**Fix.** Each further round is a new roll call. A witness with an open claim is asked to show it, each about another owner, and counts only if it answers all that it is asked in that round.

**Test.** `TestBluffersWhoAreMostOfAHomeGainNothingByMakingSomeClaimsGood` in `internal/dht/query`.

**Cost.** From the third second of insisting, each round asks every voter.
