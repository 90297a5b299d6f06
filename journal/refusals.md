# Showing what is not published

## The problem

With 3,000 torrents or pins, a node published 1,000 and its status said "good". A holder that was full said so too. The only trace was a tracker
message in the client, or a line in Kubo's log. An owner whose holders had no room got a note only once a tenth of its records were unsaved.

## Options

| Option | Why not |
|---|---|
| A counter of refusals | It never goes down, so the status could not say whether anything is wrong now. A client that asks every 15 minutes also inflates it |
| "The gateway is at its limit", from the table of leases | It has no state, but covers one reason, and cannot say how many keys are left out |
| **The set of refused keys, for each gateway** | Chosen. A key leaves when it is accepted or stopped, or when its program has stopped asking |

Gateways pass on the error that they give their caller, and a table maps errors to reasons. An error that the table does not know counts as
`other`, so a new kind of refusal shows without anyone remembering to add it.

The set holds 64-bit hashes, and 65,536 at most, since a stranger's torrent can make a client announce anything.

The first version kept it only in memory. That was wrong for Kubo, which asks once in 22 hours: after a restart the status would have been "good" again
for most of a day. The set now goes to `refusals.json` within five seconds of a change. The file only feeds a warning, so a damaged one is ignored.

## The other two sides

- **An owner** counts the records whose last publish failed, by a pass over its library. The pass is skipped when all is saved, and otherwise
  takes at most a fiftieth of the time.
- **A holder** counts the copies that it had no room for, and warns for an hour after the last. One hoarder who has reached its share also causes that.
  It was left so, since the holder cannot tell a hoarder from an archivist.

## Seen on real nodes

Nine nodes on one machine, one run each, at 01454b7. Of 1,040 announces the last 40 were refused. The status, the page and the metrics counted 40 keys, and so did the
status and the metrics after a SIGKILL. An owner of 45,000 long records filled the holders at about 23,700. It then said `failed`, with "8 have no room", and the holder that was checked said `store-full`.
