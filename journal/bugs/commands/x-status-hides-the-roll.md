# The status did not say why a community could not save

**Who found it.** A model that tested the operator's tools on real processes, just after [the roll call](../../roll-call.md) was built.

**How it showed.** With 10 of 20 members gone, the status said that those who have left "stop counting after half an hour", where they count for up to 48 hours. While enough answered for lookups and too few for a save, it said "Reachable and serving", with a note that had no step. With 4 of 16 left it asked for 4 more open ports, where a save took 10 answers. `provide` advised waiting for more peers to join. Apart from that, a data folder that had changed under its node got the advice to free some space.

**Cause.** The diagnosis knew only the quorum of 8, and its words were the census's.

**Fix.** `Status.NeededToSave` has the writer's bar on the node's roll. If fewer members answer, the warning `few-answer` gives both numbers, and says to bring them back or to run `forget`. It replaces `few-peers` where 8 would not do. The note `unsaved` gives the same step while the node waits for members. A changed folder has its own advice.

**What is left.** The members who answer are the routing table's estimate, so near the bar the warning can be missing or come early. `/healthz` stays good while lookups settle, as it does among under 8 members.

**Tests.** The cases `few-answer` of `TestDiagnosis`, and `TestARestoredFileIsNotTakenForAFullDisk`.
