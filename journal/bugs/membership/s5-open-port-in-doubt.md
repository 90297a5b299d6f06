# S5: a member with an open port called itself unreachable for half an hour

**Found by** a model that tested the operator's tools.

**How it showed.** In a small community, a port that was forwarded after another client had failed to knock went unnoticed for over 14 minutes. A member that missed one join while its line was down stepped down as soon as the line was back. With seven other members, nothing was saved.

**Cause.** Failed knocks by strangers were taken as proof of a NAT that filters by host, after which no acquaintance's knock counted. But they show that only if acquaintances get in at the same time. Here the port or the line was shut to all.

**Fix.** A doubt now begins only from the verdict "open", and ends once eight acquaintances in a row have failed too. While it lasts, half of the probes go on testing acquaintances. A new member that is still a stranger counts for nothing in the five minutes after the node's own line was down.

We first tried asking that member to knock. The node sends to a new member so soon that the knock came from an acquaintance, and `TestANodeThatOnlyAcquaintancesReachStepsDownOnceAStrangerFails` failed.

**Cost.** A node behind such a NAT whose line has just been down serves until the next stranger fails.

**Tests.** `TestAForwardedPortIsNoticedThoughAClientFailedToKnockWhileItWasShut` and `TestAMemberWithAnOpenPortServesOnThoughItMissedAJoin`. The scripts `running/forwarded-port-not-noticed` and `running/open-member-steps-down` pass on real processes.
