# Quotas: ration room as it is given out

[room.md](room.md) has the design that replaced this one. The figures are counts from the keeper alone, without a network.

## The problem
A receipt is a promise to keep a record until it expires, so a full peer cannot evict. It can only decline. Whoever fills the disk
first then shuts everyone else out, and can keep it full by renewing.

## Options
- **Evict the oldest, or the least asked for.** Not built: a flood would then destroy saved records.
- **First come, first served** (cc470cc).
- **Ration** (fef3376, its parent). One key may hold a sixteenth of the room that is still free. Once half of the quota is used, one
  owner or one source may hold a sixty-fourth of it. The fuller the store, the less any one party gets.

A quota of 1 MiB has room for 7,084 of these records. It is offered 30,000, and then real ones until it declines:

| The flood comes | Room left: first come | Room left: rationed |
|---|---|---|
| under one key | 0 | 6,667 |
| under 16 keys | 0 | 3,536 |
| from one owner | 0 | 3,542 |
| from one network, or from 16 | 0 | 3,542 |
| from 256 networks | 0 | 1,408 |
| with a new key, owner and network each time | 0 | 0 |

```sh
git checkout cc470cc    # or fef3376
go test ./internal/keeper -run NONE -bench Room -benchtime 1x
```

The last row is also what honest load looks like, so rationing wastes no room on it. Against an attacker with that many networks,
all that is left is the puzzle that each owner must solve.

## What it costs
The keeper cannot tell a flood from a real crowd, so first come, first served wins when the crowd is real. A key gets a seventeenth of
the quota, and an archivist half. With the default of 32 MiB that is about 12,500 providers for a key, and 107,000 records for an
owner on any one holder. Rationing sends no packets, and keeps no accounts until the store is half full.

An update that is no longer than the version before is always taken, or a full peer would go stale.

## What went wrong
[The security review](security.md) found two holes, and closing them left the table above as it was.

- Any update was taken. An owner could store short records and then make them long, and had 2.5 times the quota (f95080e).
- A source was a subnet, so one host could have its neighbours declined. A host now has half of its subnet's share (b06b272).

## What has not been shown
`spam` does not test this rule. Its 10,000 owners come to 1.6 MB, which is within one key's share. It tests the first page, which takes
turns between the longest held and the last renewed.

A copy that [repair](repair.md) brings is booked to the neighbour that gave it. So a flood from one host may get past its share by way
of other holders. No run has filled the disks of a whole neighbourhood to find out.
