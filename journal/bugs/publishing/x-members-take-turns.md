# What was published while one of two members was off was lost when they changed places

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** While member B was off, an owner changed, withdrew and provided keys. A went off, and B came on. Readers got the old address, the withdrawn record and "not found", though the owner ran throughout.

**Cause.** The two were never on together, so repair could not help, and under 8 members [no owner checked on its holders](x-small-community-loses-updates.md). The checks of a large network would not do either:
they stop while half of the members are silent, and silence brings back only the 32 versions that are watched, with one try each.

**Fix.** When most signers of a findable version are silent and another member is listed, all the owner's findable versions are offered again, as after a start, until they have reached someone.

**Test.** `TestAnOwnerBringsItsUpdatesToAMemberWhoIsOnOnlyOnceTheOthersAreOff` in `internal/dht` failed before.

**Cost.** Under 8 members, one offer for each key whenever most of them change, within half of the upload cap. Nothing is sent when a sole member merely comes and goes.

**What is left.** If the owner is off too, nobody who is on has the update.
