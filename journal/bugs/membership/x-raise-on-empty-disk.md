# A member that took up a raise on an empty disk stayed listed without its stamp

**Found by** reading the code.

**How it showed.** Only in a test. Others listed the member without the proof of its new work for up to half a day, and after a raise at short notice newcomers would not have listed it.

**Cause.** Within the epoch of its last announcement, and with no memory of that, it signed the same one again. The stamp is not signed and the date was no later, so nobody took it. Its review of its listing compared only addresses.

**Fix.** The review compares the stamp too, and the member announces at the next date.

**Test.** `TestAMemberThatTakesUpARaiseOnAnEmptyDiskIsListedWithItsStamp` failed before.

**Cost.** A liar can leave the stamp out, and so cause one needless announcement in each life of a member.
