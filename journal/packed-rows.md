# A million keys at one owner

## The problem
An owner took 1 kB of memory for each key: a row, its signed record, a timer, a place in the backlog and a high-water mark. 524,288 keys took 498 MiB, and 1.1 GiB at a start. The aim was a million in 128 MiB.
In a small community the owner also holds most of its own records, which takes up to 34 MiB, and the program takes 23. That leaves about 65 bytes for a key.

## Options
Only the last was built.

| Option | For | Against |
|---|---|---|
| Rows on disk, with stubs as in [the vault](vault.md) | About 30 bytes a key | Gateways, lookups and the API all read rows at once, under the core's lock. Each would have to wait for a read |
| Rows in memory as bytes, each with its record | Simple | 250 bytes a key |
| **Rows in memory, without what they share or can make again** | About 60 bytes, and no reads | A signature whenever a version is needed |

## What was built
[The design page](rules/ledger.md#large-libraries) has it. Of a row's 60 bytes, 32 are the content's hash, 8 its point and 10 its number and check.

- Each time is coded as its distance from an earlier one of the same row. If that is zero or whole minutes, it goes in the shared shape. A thousand rows that were offered and renewed at random times have at most three shapes.
- A class's timer is rounded down by up to an eighth of the time that is left, so that many rows share it. The first version rounded up in the last seconds, by 256 ms at most. A test then found the status calling 9 expired records saved, so it is now exact there.
- A row on disk is the same bytes with the signature, and under 256 in all.
- Replaying the log took a map of all keys. It now takes one pass for each 200,000.
- Compaction held up all writes. It now pauses after each 32 MiB.
- Names were all in memory. Beyond 28,000 they are now read from their file, by an index of 8 bytes each.

## Figures
All are real, from one run each, on three cores of a busy machine that the whole network shared.

| | Private, MiB | Peak resident, MiB |
|---|---|---|
| Among 9 members, holding 970,000 of its own, with rows and stubs in slices that grow | 133 | 159 |
| The same folder restarted, with both in pages | 103 to 106 | 124 to 127 |
| Among 40 members, holding 718,000 of its own, once all were saved after 43 minutes without a cap | 102 | 121 |
| The same after `lanternway list`, which took 334 s | 106 | **129** |
| The same after a kill and a restart | 99 | 116 |

All of 5,000 lookups were right before that restart, and all of 5,000 after it. At rest the owner took 1.1% of a core and sent 577 bytes a second, and a holder 0.4% and 518.
The command `provide -` itself took 741 MiB in this run, and its asking after every key slowed the node, so it was stopped at 185,000 saved keys.

| A restart | API answers after | All are shown saved after |
|---|---|---|
| 100,000 keys among 40 members, 100 ms apart | 3.8 s | 19 s |
| A million among 40, after a kill | 19 s | 82 s |

| Disk writes for a key, by the kernel's count | Bytes |
|---|---|
| A client, with 6,000 keys at the default cap | 1,922 |
| A member, which also holds most of them, with 3,000 | 2,673 |
| A member with a million, without a cap | 2,102 |

About 800 bytes of that are data, by arithmetic. The rest is compaction, and two pages for each sync: the log's end and its head. Writing the head only once a second would save one,
but damage to the last second's writes would then pass for a write that was cut short, so that was not done.

## What failed
A start with a million keys spends a fifth of its time in sharing pages, because rows that come in order overflow the same page again and again. a64cdca2 split the page in that case.
The start then took 15 s and not 22, but the pages were left half empty, and the node took 141 MiB and not 106. It was taken out.

## Not done
- `list` goes through all keys for each 32,000 that it gives, since its order is by name. A first page of a million takes 8 s.
- Rows with leases do not rest, since gateways hold on to them. 100,000 pins take about 100 MiB.
- In a large network nearly every key has a block to itself, so confirming a library after a start takes a lookup for each key.
- No renewal of a million keys was run on real nodes. A test renews 2,500 resting rows on virtual time.
