# Q9: a few quick listers hid a crowded key's elders

**Found by** the simulator, in 2 of 5,900 readings of `10000-many`.

**How it showed.** A reader heard only four listers, knew of no elders, and its walk could end without real providers.

**Cause.** The lookup of the elders settled on any one list, and then took the lists' median. Liars answer first.

**Fix.** It needs half of its listers, or as many as the polls predict after two more rounds. Otherwise the reading times out.

**What is left.** Liars who are most of 10 listers can still hide the elders. If all honest elders are silent, 10 replayers still give an older version, as they would in any home, but the page is now partial.

**Cost.** Such a reader asks up to 40 more listers.

**Test.** `TestAFewQuickListersCannotSayThatAHomeHasNoElders`.
