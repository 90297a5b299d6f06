# Keeping records

These were the rules in full at 1b7f746a. [The design page](../../docs/design/holders.md) is the one that is kept up to date.

*Invariant: a member speaks for a key only after it has compared what it holds with its neighbours.*

Neighbours are members whose keys overlap. Every 10 seconds, and when a neighbour joins or falls silent, a member compares fingerprints of the range that it shares with one neighbour, and pulls what it lacks. Records are verified, so a liar can only withhold. Owners need not be there.
A member holds more than its own homes need, and takes over the keys of neighbours who have missed three requests in a row. When one of those answers again, it pings two more of them, and so finds the whole far side of a partition within seconds.

A range widens at once, but narrows only when it can lose a quarter. Each step outwards pulls a member's whole share of the records, and each step back would hand that over again. For five minutes after such a fall, the range follows the network closely.

Where some members have only IPv4 and some only IPv6, each key is also held by the three closest who have both. If its own list shows none of those near enough, a reader asks four members of the other version through ones that are further off. One of those that says "busy" is asked twice more, within the time that a silent one would get.

After a start, a pause or a time without replies, a member compares with all its neighbours, since any one of them may be the last holder of something. It also calls on those beyond, to learn whose keys it has inherited, and who has yet to hand it some. Until then it signs nothing and does not count
towards a quorum. What its word is worth afterwards depends on whom it has heard out, as [After an absence](absence.md) says. A withdrawal is a version like any other, and is kept until all before it have expired. If its owner knows of none, that is the longest lifetime.

The comparing ends when, for every part of its range, most of the neighbours who share that part and answer have nothing left for it. A comparison that was refused or cut short counts against that, and one that shows nothing
counts for nothing. Liars could refuse for ever, so it gives up after 10 minutes, or after 20 seconds without records coming if it may be a last holder. It also does after 20 seconds if most neighbours have been away too, since readers would otherwise have no quorum.
If that has taken over 3 seconds, it pings 16 of those who answered, since their deaths would have left it with more keys. If three miss two pings it begins again, once.

The call on a neighbour is also the first step of their comparison, so a member that has missed nothing asks each neighbour once. Those who say that they have stayed come first.
Once a quorum of them have nothing left for each part of its range, a member on its own disk lacks no more than if it had stayed too. It then finishes one comparison with each of the others who say so, and leaves the rest to routine repair, as they do.

A member that is catching up keeps what it is sent, so records on its disk do not show that it has ever caught up. One that starts with nothing therefore writes down that it is behind, then that it has served, and at last that it is no longer [unsure](#keys-that-were-taken-over-from-nobody) of any of its share. A restart changes none of that, and only a member that has served may be a last holder.

Most neighbours may be liars, or have lost their disks too. So none of that ends the catching up while any one neighbour is **filling** the member: it has given new records in the last 20 seconds and has more, and it has itself caught up or is handing over.
A member that came with nothing also gives a neighbour that is too busy 20 seconds to begin. One that has kept its store disregards filling once a quorum of settled neighbours have nothing left for it, since it then lacks no more than if it had stayed. A liar can sign records without end, so filling counts for at most 10 minutes. A member that gives up names those who have more as its [sources](#sources).

*Invariant: a copy crosses the network about once for each member that comes to hold it.*

A comparison splits a range until the neighbour has at most 128 copies in each part, and pulls several parts at once. Sessions with different neighbours keep off each other's parts, and split no further while they wait for their first. One that is refused slows down.
A routine session leaves for later the parts that a neighbour is still filling. A member that is catching up does so only for large parts of a neighbour that came with nothing, and then follows it as a source.
A datagram carries each record as its difference from an earlier one, so an owner's key and addresses are sent once. Repair is background work, and has [shares of a full upload cap](overload.md#sharing-a-full-cap) for its requests and for its replies.

## Handing over

*Invariant: every copy beyond a holder's range is offered to its home until 8 members there have acknowledged it.*

A range shrinks when the network grows or a partition ends, and neighbours pull only what lies in both ranges. So the holder sweeps through the rest in three stages, within three quarters of its upload cap.

1. It lists the copies that nobody has acknowledged, and sends only withdrawals and what replaces an older version. A reader who misses one of those returns a wrong record, and a list costs a fifth of the bytes.
2. It sends the rest of those, each to one member. The others pull them from there.
3. It offers each copy to one more member in each sweep. One fingerprint stands for 128 copies, so this costs little where the home has them.

Every 10 minutes the holder offers the next 1,024 of those copies again, to the members who declined them and to a few who did not. The limit is there because a liar asks for all that it is offered.

Silent members may be beyond a partition that has ended. So a sweep lists one copy for two of them in every 10 seconds, and does not wait for their replies.

A holder whose cap is full may also be the only one of the copies within its range. It lists some for a neighbour every 10 seconds, or every 2 during the first two stages. If two thirds of a home lack one, it sweeps through all that it has, and refuses pulls until each copy has left once.
What owners publish meanwhile is no part of that sweep, so it ends however busy the network is. A member that is itself being given what it has missed begins none.
A holder that strangers no longer reach sweeps through all that it has too. While a sweep goes on, a holder whose cap is full serves first the readers whom it can correct. Before that, while neighbours who serve are pulling much from it, it serves first those of any key that it holds.

## Sources

*Invariant: a stranger's word costs a reader one request. Only a member's own absence, a holder's return or records that keep coming can make it say that it needs that holder.*

A member cannot wait for every holder before it serves, or one liar could keep it from ever doing so. So it names in its answers up to three **sources**: holders that had more than it has pulled, say that they owe it copies, or have listed versions that it lacks. It asks each
at least twice a minute, or a second after it has named it in 32 answers, and drops it once that has no more. In a busy network most holders owe a few copies, so each also says where, in a Bloom filter of 64 bytes, and is named only for those keys.
Of many sources a member first names those that it [awaits](absence.md#members-who-are-listed), then those that have given most, and one by lot. A source that it does not list, such as one in another zone, comes last, at the address where that has shown a pass.

Each name costs every reader of the key a request, so these are left out:

- A neighbour that only says that it has more to pull, unless it is needed, has given something or has been too busy to.
- All, while the member is catching up and most of the key's holders have told it that they stayed.
- Once it has caught up with those, a holder that owes only copies which the member seems to have.

A reader asks the sources too, and takes what they show. It does without those of members who are catching up if 8 others vouch, and are more than those members. So a record is found, and a key without records is answered at once, however long the hand-over takes.

An honest source may be too busy to answer, and a time-out is then better than a false "not found". So a member marks a source as **needed** in these cases:

| The source | Is needed for |
|---|---|
| The member awaits it after an absence | As long as that doubt lasts |
| It had lapsed, and is back. It may be a last holder whose neighbours' pulls leave no room for readers | A minute, or until it has no more, within the ration |
| It has more copies, and has given one of another owner's in the last 3 minutes | As long as that lasts, within a ration |

Any liar can keep records coming, and the ration bounds what that gains it. A member has 20 minutes for all its sources together, and earns one back in 16. One source is charged to that for only 10 minutes, so that a liar leaves some for an honest holder, and is needed for at most 20.

A giving source that has fallen silent stays needed only while the member lacks one of 8 copies that it last said it owed. The 3 minutes do not run meanwhile. A reader disregards an unheard source that under a quarter of the home need.
A reader goes on asking a source that two fifths of the home need, directly and through members, for the first 3 seconds of its lookup. If most need one that it has not heard, it is unsure, as below. What the home has shown is returned either way, so a liar hides no record.

## Keys that were taken over from nobody

A member is **unsure** of a key whose holders are mostly silent if it could copy from none of them, until they answer or lapse. It counts towards a quorum all the same, and what it shows is returned.
But if most replicas are unsure, a page ends with a cursor, and an empty one is read again for a few seconds unless the reader is congested, and then is a time-out. A member is also unsure while it may be [on an island with a founder that has lost its store](founding.md#a-loss-is-inherited).

A member has **forgotten** records if it starts without any, on a copied folder, with a salvaged store, or with a vault that is damaged or lacks a file. It writes that down, and counts as having no source, until it [awaits no listed member](absence.md#members-who-are-listed).

## On disk

*Invariant: the core never waits for the disk, and a request that needs a record which cannot be read is refused, not answered without it.*

Up to 47,000 records, a holder has all in memory, and in the same log as its other state. Beyond that they move to the **vault**, which is the folder `held`, and memory keeps a **stub** of each:
its place, its number, when it ends and where it lies. The bits that all stubs share are kept once, so each takes about 20 to 28 bytes. Fingerprints, audits, listings and answers for absent keys need only stubs. A request that needs records is put aside until its keys have been read, and keys that were used lately stay in a cache.
Keys with more than ten owners have a part of the cache to themselves, since the order of their owners is settled in memory.

The vault is a log in files of 16 MiB. The core chooses the address of each entry, so there is no second index, and each entry has its own checksum. Files are deleted the oldest first. Renewals empty most of them, and
only if over half of the vault is dead are the oldest file's records written anew. A start reads the vault once through, and goes on in a new file.

*Invariant: an error is not a loss. Only bytes that have been read, and are wrong, are damage.*

A damaged record is left out with a warning, and repair fetches it again. A record that cannot be read keeps its stub, and its file is kept. Requests for its key are refused, and the status reports the disk until that key has been read or has expired. Pulls pass over it, and a request that brings the same version or a newer one replaces it. If it keeps the oldest file from being emptied, the member pulls it from one of the key's holders, drawn by lot at each try. A start takes up to 16 sectors of a file for bad, if the same ones fail in two passes and the rest can be read. Such a file is later renamed to end in `.salvaged`, and not deleted. If more fail, the start does, since only the operator can tell a ruined file from a disk that will be back.

*Invariant: nothing whose sync has failed counts as durable until it has been written again.*

Each file's head says how far it has been synced. A start writes whatever lies beyond that once more, because the system may keep the pages of a failed sync in its cache and never write them.

[The journal](../vault.md) compares the vault with bbolt and Pebble.

## Room

Nothing is evicted. Each copy is charged to its owner, whose share shrinks as the store fills, so [there is room left for an owner who holds little](../room.md). That holds [against 10,000 IDs](../bugs/holders/k12-declined-updates.md), for one record of any length.
A holder that has no room for a longer version keeps the one before, which may still be the saved one, and says that it is outgrown. It says the same of a key under which it has declined a new record, and of all keys while its disk is full, or after a restart until its last decline is an hour old. If most replicas do, the reader also asks the silent through other members.
