# Q3: the deadline let a far copy stand in for a member who was busy

**Found by** a model that reviewed the core, on virtual time.

**How it showed.** A key's home was silent but for one to four members who said "busy". After 8 s the reader returned a copy from far away, which may be old.

**Cause.** Time alone turned "overloaded" into "dead". That was the cure for K9, in which one liar hid a far survivor by saying "busy".

**Fix.** It now takes evidence that the rest of the home has died: each silent member is gone, or the polls show a third of the network dead. A flooded member says "busy" to some of its requests, so it does not become gone.

**What failed.** I first let any busy member hold far copies off for good unless three fifths of the network were dead. A test of K9 then failed, since that is its history exactly.

**What is left.** The only holder of an update may stay busy while the rest of its home is dead. It sends what K9's liar does, so a time-out there would let one liar hide a survivor.

**Cost.** Beside such a liar, in a network that is otherwise well, a reader finds a far survivor only after it has tried for 25 s. It keeps no count for members in other zones, and times out there.

**Tests.** `TestOneBusyMemberOfASilentHomeHoldsOffAFarCopy`. `TestTheSybilsUsualShareOfADeadHomeDoesNotHideAFarSurvivorBySayingBusy` guards the other side.
