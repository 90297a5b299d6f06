# A member whose datagrams did not get out passed its health check

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With a rule that dropped all that it sent, a member said "Reachable and serving" while every call failed.

**Cause.** Being asked counted as being in touch, for the sake of a last member, whom only clients call.

**Fix.** Only replies count. A member that has had none for 10 seconds calls back those who have just asked it, as its lookups already did.

**Test.** `TestAMemberThatIsCalledIsHeardOnlyIfItsDatagramsGetOut` in `internal/dht` failed before.

**Cost.** Up to three Pings at a time from such a member.
