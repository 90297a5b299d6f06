# A lookup that began with a young list timed out though most members had answered

**Found by** a model that traced the failures of `TestKillAndRestart` on starved cores.

**How it showed.** Just after 12 of 20 members had restarted, a lookup of a saved key timed out with all 12 answers in hand.
One that began 0.7 s later on the same node settled.

**Cause.** A restart costs a member's list three of its passes, so it may serve for a moment with a young list. A majority outweighs the polls only
if the list is of age, and a lookup read that once, when it took its route.

**Fix.** For that rule, a list that has come of age since counts too. The majority is measured against the network's present size, so members
whom the young list lacked count as unheard. A list that stays young settles nothing more than before.

**Cost.** None.

**Test.** `TestMostOfASmallNetworkSettlesALookupOnceTheListHasComeOfAge`.
