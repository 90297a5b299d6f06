# The last members to upgrade denied what the first had saved

**Who found it.** A model that tested upgrades, by reading the code and then in a simulation.

**How it showed.** 13 of 20 members took the new protocol, saved a record and went off. The other seven ran on until those had lapsed, and were then upgraded. They said "not found". That was simulated. A run on real processes waited 32 minutes, after which the 13 were still listed, so it did not show the bug.

**Cause.** Peers of two protocols do not hear each other, so a slow upgrade is a partition. An earlier release keeps no roll, and the first roll was the size of the saved list, which was seven.

**Fix.** The first roll is the network's usual size, which earlier releases do keep. It rises with the list, and falls over days.

**Cost.** A community that has lost two fifths of its members in its last few days of running saves nothing after the upgrade, for up to `max_lifetime`. `lanternway forget --anew` on a founder ends that.

**Test.** `TestTheLastToUpgradeDenyNothingThatTheFirstHaveSaved`.
