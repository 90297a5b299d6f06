# A newcomer at the edge of a dead home said that its keys had nothing

**Found by** the soak, in simulation: `lab/soak/testdata/soak-400.toml` with other seeds. It was not run on real processes.

**How it showed.** Of 30 members one survived. Keys that it had never held timed out, as they should, until the first newcomer served. From then on they were "not found", although
their holders were still listed and might have come back. 7 of the seeds 400 to 422 had such answers, 339 in all. The checker reports them as wrong answers, but fails no run for them.

**Cause.** A newcomer counted as a source for others once it had copied from one holder of *its own position*. It was then sure of all the keys around it, though that holder had shared only some of them.
And the survivor, who had been unsure of the rest, took the newcomer for a holder of those that it had now copied from.

**Fix.** A newcomer is a source only once no part of its share is [orphaned](r6-silent-home.md). Until then it is sure of just those keys whose holders it has copied from.

**Test.** `TestANewcomerVouchesOnlyForTheKeysThatTheLastSurvivorHeld` in `internal/dht/replication` failed before. Those seven seeds now have one such answer, which is the first case below.

**Cost.** Keys of such a home that have no records time out until the dead lapse, as they did before the newcomer came. On those seeds 67 to 89% of lookups for absent keys succeed, where 75 to 93% did.

**What is left.** A survivor that should have held a record and had not been given it yet is believed, [as before](r6-silent-home.md). A newcomer looks at 65 points of its share, so it can miss a part that is under a 64th of it.
And one that restarts with records on its disk counts as a source, since it does not remember that it was none.
