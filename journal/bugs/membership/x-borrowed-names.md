# Sybils got past a newcomer's test of density by naming honest IDs

**Found by** a tester of the fix for [R7](r7-newcomer-among-sybils.md), on real processes.

**How it showed.** A newcomer heard only 8 Sybils of 40 members. Their lists also named honest IDs, at an address where nobody was. It returned 5 of 5 records that had been withdrawn.

**Cause.** The test counted every ID that was named and had worked. Honest IDs are public, and a name's address is not signed, so that cost the Sybils nothing.

**Fix.** Members must also have answered the question, under seal: 13 or more, as close together as two fifths of the link's members would stand. In a network of under 33, two fifths of it are enough.

**Test.** `TestANewcomerIsNotFooledBySybilsWhoNameHonestIDsWhereNobodyIs` failed before. The tester's script and its control pass.

**Cost.** Until it lists two fifths of its link's members, a newcomer's lookups time out where fewer than two fifths of a home answer. The large simulations were not run again.

**What is left.** A lookup asks fewer members than it is named, so this test is the coarser. By calculation, Sybils who are a fifth of a large network and borrow names pass it at a few keys in a hundred.
