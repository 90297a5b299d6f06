# Holders with full disks declined a record, and went on vouching that there was none

**Found by** a tester of the core, on real processes.

**How it showed.** The disks of 12 of 20 members filled up. The other 8 saved a withdrawal and a new record, and seven of them left. A reader who was blocked from the last got the withdrawn record, and 404 for the saved one.

**Cause.** The full holders made a quorum, so the reader never asked the silent through others. [K12's note](k12-declined-updates.md) was made only when a longer version was declined, and not for a new owner or a disk that had failed.

**Fix.** A holder also says `outgrown` for an hour at a point where it has declined a new record, or any while its disk failed, which repair renews, and for every key while its disk is low or failing.

**Test.** `TestHoldersWhoCouldNotTakeARecordDoNotVouchThatThereIsNone` in `internal/dht`.

**Cost.** Where most of a home is full and a member is silent, a lookup takes three more patiences. A hoarder can bring that about for any key that it knows. The last 2,048 or more such points are remembered, and not across a restart.
A cache's later checks do not heed the flag, though its first lookup does.
