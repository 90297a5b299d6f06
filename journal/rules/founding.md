# Copies and founders

These were the rules in full at 1b7f746a. [The design page](../../docs/design/founding.md) is the one that is kept up to date.

A node must not mistake a backup for its own disk, nor a founder that has lost its store for the first node of a new community. Either would say "not found" of saved records. So neither is guessed.

## A node knows when its folder is a copy

The data folder has a *seal*: an empty file called `seal-…` that is never written to. The store's log records what the file system says of it, such as its birth time and inode. No tool can reproduce that in a copy, and no crash can change it.
The store replaces the seal at each start and stop and every five minutes, so an old log that is put back alone names a seal that is gone.

| The folder | Counts as |
|---|---|
| After a stop, a kill, a power cut or a reboot; renamed within its file system; with other owners or modes | The node's own |
| Copied, unpacked from an archive, moved to another file system, or salvaged | A copy |
| Restored as a disk image or a snapshot, or from a backup that a release without seals made | The node's own, after [an absence](absence.md) as long as the backup is old |

On a Linux file system without birth times, a change of owner or mode also makes a copy, which is the safe side.

The store tells the core by an entry, which the core deletes after it has written down what follows. A member on a copy does not believe the time up to which it was complete, and an owner [does not raise its rank](ledger.md).

## A community is new only by a marker

| The marker | Is written | Is used up |
|---|---|---|
| A comment in `identity.toml` that names that very file | When the identity is minted with nobody to join through | When the node first meets another peer. A copy of the file never has it |
| The empty file `new-community` in the data folder | By the operator | At the next start |

## A loss is inherited

A member says that a key has nothing only if its records go back to the founding. That is its *lineage*, and it is on disk.

| Lineage | A peer has it | Until |
|---|---|---|
| Unbroken | With a marker | Its store is lost or damaged, or remembers no other member and is a copy or starts at new addresses |
| Unconnected | After any of those, and as a newcomer | The members with whom it compares are all unbroken, or a [credible testimony](absence.md#whose-word-counts) of them is. Nearly all get that in their first round of catching up |
| Lost | Once it serves without that, or if it has nobody to join through | It has copied from a credible testimony of such members, the longest lifetime has passed, or the operator [starts anew](../../docs/guides/bootstrap.md#starting-anew) |

A lost member returns the records that it holds, and signs for new ones. It is unsure of every key, so a key without records times out, and a page ends with a cursor. Newcomers who copy only from lost members are lost too, however many they are.

A lost member that finds its community begins an ordinary absence, since one neighbour has only a part of what it has missed. The other members of its island follow, since each compares with a bootstrap peer every 10 s.

Nobody on an island knows how many members are missing, so a testimony there takes a voucher, or at least two members who are over a quarter of those listed. Liars cannot cause a loss unless they are three quarters of whom a newcomer hears.

A founder that takes itself for the only member also asks back its first callers before it speaks, since it may be a disk image from before they came. They find it only where it was, so it keeps its machine's addresses on disk, and is lost if it starts with none of them. That does not apply while it holds a live record of a client's.
