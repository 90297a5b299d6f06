# Two members behind one dropped line make everyone doubt (open)

**Found by** a tester of [the fix for needless warnings](x-warnings-without-absence.md), on real processes.

**How it shows.** Of 24 members, two share a line that is down for 85 s. One provides 400 keys meanwhile, and none can be saved. The line returns, and both are stopped 8 s later.
For the next minute 88 of 90 lookups of keys without records time out, in both of two runs. It then ends by itself. No answer is wrong.

**Cause.** This is read from the code. A holder knows only of its own records that they were never saved. The second member holds the first one's, finds that their homes lack them, and warns the members. They wait for it for a minute after it has left.
The owner may warn too, since `Publisher.Promised` counts a version that one other member has signed for.

**Why it is open.** No fix has been tried. A copy carries no proof that it was saved. The holder would have to guess from whom it could reach, and the last such guess [gave wrong answers](x-bridged-holder-never-warns.md).

**Test.** `TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` in `internal/dht` is expected to fail. Its simulated hand-over is over sooner, so the two leave 2 s after the first record has come.
