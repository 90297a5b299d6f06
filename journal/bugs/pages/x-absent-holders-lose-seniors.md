# Holders that had only been switched off took a key's first providers' places away

**Found by** a tester of the core, on real processes.

**How it showed.** A key had one provider. 18 of 26 members were stopped or cut off for a minute, in which 29 more were saved. Once they were back with their disks, most first pages lacked 1 to 5 of the ten oldest, for good.

**Cause.** A holder that knew who came first put every owner that repair brought last, and never asked about it. That is right for one missed Store. After an absence it fixed the order in which repair happened to bring them, and the returners outvoted the rest.

**Fix.** `replication/missed.go`. Once two such owners have come under a key with more than ten, the holder polls the home about them, and goes by those who have any of them. None is moved ahead of an owner whose place it knew and who was there before.
Until then it still tells a new holder who came first, and says nothing about the later ones.

**Tests.** `TestHoldersWhoWereAwayLearnTheOrderOfTheOwnersThatTheyMissed` failed before, also where the absent had not noticed. `TestLiarsWhoseOwnersComeByRepairPassNobodyWhoWasThereBefore` guards against what liars could make of it. The tester's script passes, also with `--fault=cut`, and so does its control.

**Cost.** Such polls, within the same budget. Three liars can put their own owners first among those that most of a home has missed. Where both sides of a partition gained owners, each still has its own first.

**Open: a partition's small side.** A tester of the core showed that last case on real processes. Ten owners were saved among 11 of 44 members, and 20 later ones among the rest. After the partition every first page lacked some of the ten, for good.
No fix is possible. The larger side has seen its own owners come, and afterwards a quarter of the home says that ten others came before. A quarter who lie send the same, since [nothing in a record can date it](k10-seniors-lost.md), and chance gives Sybils a quarter of a third of all homes.
`TestLiarsWhoWereOutOfReachDoNotPassAKeysFirstOwner` and `TestTheFirstOwnersOfAPartitionsSmallSideKeepTheirPlaces` are that one history, and the second is expected to fail.
The same goes for owners who publish on the larger side in the seconds after the partition, before repair has brought the missed ones. A tester of the hand-over saw that for 4 of 16 keys. Those holders too have seen the later owners come first, and have only a minority's word against it.
