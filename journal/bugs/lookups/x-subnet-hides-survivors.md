# Members who were off used up their subnet's places, and hid its survivor

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** Twelve members were in one /24, and all but one went off. A third to three fifths of lookups of saved records still timed out 90 s later.

**Cause.** A list has at most four members of a subnet, and those were drawn at random. The dead took the survivor's place, even in its own list.

**Fix.** The places go to the lister itself, and then to those who have missed the fewest requests (`thinSubnets` in `routing/home.go`).

**Cost.** A lister goes through a home once more for each list. In a full subnet, a member that has lost a request is not named by that lister until it is heard again.

**Test.** `TestMembersWhoAreOffDoNotHideTheSurvivorOfTheirSubnet`.
