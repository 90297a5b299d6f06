# Liars who said "more" and sent nothing held up every join

**Found by** the lab's tests on real processes.

**How it showed.** Among 36 nodes with a tenth lying, up to 14 first publishes failed, and lookups took seconds. No release had this bug.

**Cause.** [An earlier fix](x-serving-while-the-holder-fills.md) counted such a reply as a busy holder's refusal, for which a newcomer waits 20 s. Running the scenario at each commit, and then without each part of that one, showed it.

**Fix.** That part is undone. Such a holder is still named as a source, and the earlier fix's tests pass without it.

**Cost.** A member may again serve while a holder that has no room for any copy is yet to give it some.

**Tests.** `TestALiarWhoHasMoreAndSendsNothingDoesNotHoldUpAJoin`, in which a newcomer serves after 9 s of virtual time where it took 27.6.
