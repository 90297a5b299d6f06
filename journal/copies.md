# Copies, founders and what a loss leaves behind

**The problem.** A node could not tell a restored backup from the disk that it had last run on, nor a founder without its store from a new one. It guessed, by the machine's addresses, by two timers and by the number of members.
Each guess had an open bug: first-day-backup, eight-new-members, founder-rejoins, and a newcomer that denied keys beside a founder in doubt. In each a saved key was "not found".

## Telling a copy

| Option | Verdict |
|---|---|
| Compare the machine's addresses with those on the disk, as before | It misses a restore in the same place, and behind any router that hands out the same private address |
| Write the log's inode and the time into each batch, and compare with its change time at the start | Not built. By reasoning, a power cut can make the new change time durable and lose the batch, which then looks like a restore. So do a clock that steps, `chmod`, and a crash just after a compaction has renamed the log. It also needs a slack, within which it sees nothing |
| **A seal: an empty file that is never written to, whose fingerprint is in the log** | Chosen. The comparison is exact, uses no clock, and no crash can change a file that nobody writes to |

The fingerprint is the birth time and inode on Linux, the inode on APFS, and the file index on NTFS, each with the time of the last write. File systems that renumber their files at each mount go by times alone.
Unlike the change time, these stay through `chown`, `chmod` and a container's relabelling.

A fixed seal would miss an old log that is put back alone. So the seal is replaced at each start and stop, and every five minutes: the new file is synced, then named in the log, and only then is the old one removed. A crash at any point leaves the log naming a file that is there.

`TestAStoreKnowsWhetherItIsACopy` tries twelve commands on ext4, each with a backup of a stopped and of a running store. `cp`, `cp -a`, `tar`, a renamed backup and a salvage are copies. A kill, a renamed folder and `chmod -R` are not. The code for macOS, Windows and the BSDs has only been compiled.

**What it cannot see.** A disk image or a snapshot of the file system. A backup of a running node that is put back in place with its times, if the node was killed before its next seal. A backup that an earlier release made, which has no seal.

## Telling a new community

| Option | Verdict |
|---|---|
| A line in the network file, which `network new` writes and the first start removes | Dropped before it was built. Files are also written by hand, or are read-only to the service, and whoever deletes a first attempt's folder would be left without the line |
| An entry in the store, written when an identity is minted with nobody to join through | Built in 7849f894. It fails those who mint identities beforehand and keep only `identity.toml`, which test harnesses do to choose positions |
| **A line in `identity.toml` that names that very file, and goes when the first peer comes** | Chosen. It is written together with the identity, and a copy of the file from the first day does not have the fingerprint that it names |

An operator, or a lab that writes identities itself, creates the file `new-community` in the data folder.

## What a loss leaves behind

| Option | Verdict |
|---|---|
| Stop doubting at eight members, as before | Eight newcomers deny every earlier record |
| A newcomer is lost if most of those whom it has copied from are | Not built. It needs a vote, a moment at which to take it, and a second rule for the end |
| **Every newcomer begins without a lineage, and gets one from any member that has one** | Chosen. Inheritance needs no rule of its own, and the only timer is the longest lifetime |

This deleted `alone.go`, `founder.go`, the pioneers, and the waits of 6 and 90 s. The check of addresses survives only in the migration, since a backup that an earlier release made has no seal.

The price is that a community whose only reachable member is moved or restored times out on absent keys for two days, unless its operator declares a new start. Before, a live record of a friend's ended that doubt, which was the second case of first-day-backup.

**A wrong guess.** I first wanted a newcomer to need a comparison that left nothing to fetch. Full stores seldom end so, and a newcomer among them would have been lost for days. Any comparison that does not break is now enough for one that has yet to serve, since its absence covers the records.
