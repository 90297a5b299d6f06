# A reader whose clock was refused said "not found"

**Found by** the soak, in seeds 1090057 and 1200013. All of this is simulated.

**How it showed.** Readers whose clocks had jumped 65 and 2 hours ahead denied saved records, 246 times in the first seed and once in the second.

**Cause.** By such a clock all members with the right time have lapsed. The reader's list then had 7 members or only itself, and those made a whole home.
It knew that its clock was off, by 50 votes to 6 and by 14 to 0. But only `Shunned` stopped a lookup, and that also needs two fifths of the polls to be answered. Under a third were, after deaths in one seed and under overload in the other.

**Fix.** No answer is whole while the clock is off. Records are still returned unless the reader is shunned, so Sybils who outlive a disaster cannot hide a survivor by refusing its clock.

**Test.** `TestReadersWhoseClocksAreHoursFastDenyNoRecord` got "not found" before, with 3 fast members and 13 dead. Neither seed denies a record now. Seed 1200013 has two `lost` records, as it had before.

**Just after a jump.** Seed 1300075 then showed the same before the vote was over. Under a second after its clock had jumped 15 hours, a reader took the word of five Sybils.
So no answer is whole either while the clock is unchecked and most members have lapsed by it. `TestAReaderWhoseClockHasJustJumpedDeniesNoRecord` got "not found" before.

**Cost.** After a long absence from a community that has shrunk by over half, a key without records waits for the clock to be agreed. By the code that takes 6 s among under 16 peers. Liars who are most of the members that answer can make keys without records time out in one more way.
