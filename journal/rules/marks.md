# High-water marks

These were the rules in full at 1b7f746a. [The design page](../../docs/design/marks.md) is the one that is kept up to date.

*Invariant: a reader that has kept its data folder never returns a lower number than it has seen for a key and owner.*

A mark is on disk before any caller sees its record. It stays until every lower version must have expired. That is 14 days and `max_lifetime` after its own version was
issued, because an edit can be renewed for 14 days. The time is [the one that the peer has seen pass](clocks.md#erasing).

Marks are aged by the time of issue, and never by their numbers. Renewals leave a number days behind the clock, and a liar can sign the highest one that there is.

## Pointers

*Invariant: such a reader never returns an earlier value of a pointer than it has seen.*

Numbers alone would not give that. Renewals move a number along once its edit is 14 days old, so an owner that is restored from an older backup can sign an earlier value under a higher number.
A pointer therefore has a second mark, for the time at which its value was set or withdrawn. A version with an earlier time is hidden, and its lookup times out until the owner sets the pointer again.

A backup may be restored at any time, so this mark never expires, in memory or in the archive. It is no later than the version's time of issue, so a date in the future cannot hide later values for good.

## Beyond memory

Memory holds 50,000 marks of other owners. Beyond that the oldest go to the **archive**, a hash table in the file `marks`. It takes 30 to 60 bytes a mark, doubles when a page is full, and drops no mark that is still needed. If the disk has no room for that, lookups fail with the disk's error until it has.
The owners with the most marks give way first, so liars who sign for whatever is asked hinder only themselves.

A **floor** stays in the log in their place, for one owner or for all. It has the highest number and the latest time of issue of the marks under it.
A record that has no mark in memory, and no higher number than its floor, is judged only after the archive has been asked.

If the archive is lost, damaged or out of date, the floor hides the records that were issued by its time, until they are renewed. Any of them may be a rollback, and the reader cannot tell which.
An archive that cannot be read is not lost. The lookups that need it fail with the disk's error, the status reports that, and the next marks to leave memory wait for it, as do all later writes. After 30 tries a second apart, in each of which the log could be read and synced, the pages that still fail count as damaged.
A salvaged `store` may have lost floors, so it gets one for all owners if there is an archive.

A floor lets later renewals through, since otherwise most records would stay hidden until their next edit. Such a renewal can have a lower number than a lost mark only if its owner has itself forgotten an edit.

The marks of a node's own library are kept by [its rows](ledger.md#large-libraries) once those rest. Such a mark goes with its row, when all versions under the key have expired.

## Visitors

*Invariant: the visitors of a [public gateway](../../docs/guides/gateway.md) never cause marks to leave memory, and so never grow the archive.*

Their lookups are judged by all marks, and raise those that exist. They add new ones to the log only while there are fewer than 25,000. Further ones go to a table in memory, which keeps at least the last 262,144 and binds every caller.
A lookup of the node's own user always writes its marks. Of the 10,000 IPNS names whose numbers are kept, visitors can add half.

## On disk

| Where | Now | In protocol 2 |
|---|---|---|
| A mark in the log | A format byte, the number, the owner and the time of issue | No format byte, and one number that is both the edit and the time |
| A page of the archive | The complement of its checksum, and marks of 20 bytes | The checksum itself, and marks of 16 bytes |

The old forms are converted when they are read, so an upgrade rewrites nothing that a kill could tear. [The journal](../marks-of-ranks.md) has the reasons.
