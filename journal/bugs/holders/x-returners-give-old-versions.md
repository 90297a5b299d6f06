# Members who came back gave old versions while a holder handed over (partly fixed)

**Found by** a tester of [the hand-over](x-one-doubt-for-all-keys.md), on real processes.

**How it showed.** 45 of 54 members were off for a night, in which the others saved 10,000 records and 300 updates. The 45 came back to the one holder that was still on, at the default cap.
For over two minutes lookups returned the versions from the evening, and after the first minute saved keys also gave 404.

**Cause.** There were two. Members who had kept their disks waited only a minute for what a holder had not named, which was new. And a reader returned whatever an unsure home showed, with a cursor, though that says only that there may be more owners.

**Fix.** A holder that has sent a record which the member lacked is waited for 10 minutes. From 15 s on ([now at once](x-first-to-serve-settle-alone.md)), a member that is waiting for such a holder says `outgrown` beside `unsure` for the keys that it has copies of.
If most replicas do, the reader asks all four rings beyond the home before it settles, and so the holder itself.

Timing out instead lost on paper. One liar could then keep every key of a home from being read, for 10 minutes after most of it had restarted.

**Tests.** `TestMembersWhoComeBackWaitThroughALongHandOver` and `TestAReaderGoesPastAHomeThatIsStillBeingHandedItsUpdates` failed before.

**Cost.** Such a lookup takes two more rounds and up to 96 more questions. A liar can cause that, and the time-outs of absent keys, for 10 minutes where most of a home has just come back.

**A holder beyond the rings** (fixed since). The reader asks only the key's 120 closest members. Among 141, one lookup in 20 therefore gave the old version for as long as the hand-over lasted (simulated).
In a network of over 96, the reader now also sends four of the waiting replicas a `Fetch` that names themselves. Each passes it to a holder that it waits for, if that stands beyond the 96 closest.
`TestAReaderGetsAnUpdateFromAHolderThatIsFarBeyondTheRings` failed before. It costs four requests in such a lookup, and the far holder as many answers. The release before answers such a `Fetch` from its own store.
Liars who pose as far holders get their share of the four.

**What is left.** If the holder is too busy to answer the reader, the old version is returned until the new one has been handed over.
`TestAHomeThatIsStillBeingHandedItsUpdatesByABusyHolderGivesNoOldVersion` is expected to fail.
No fix is possible that keeps the promise of success. Members cannot tell that holder from a liar who sends them a backdated record and says "busy" to readers, and a reader that timed out would let one such liar hide any saved key.
That was tried: a reader that does not settle on a waiting home while any member is busy passes that test, and finds 0 of 20 saved keys in `TestOneBusyMemberWhoPosesAsAHolderHidesNoRecord`.
At the least cap and 25 lookups a second, the holder turned a reader away for good in 1 lookup of 6,000 (simulated). Under more load it was [far more, which has been mended](x-full-holder-lets-old-versions-stand.md).
