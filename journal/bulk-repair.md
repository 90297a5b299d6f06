# Repair in bulk

## The problem

A record of 157 bytes cost 708 to repair while 24 real members with 46,800 records each were joined by 24 more. Newcomers served with half of their records, and the rest took two more minutes.
The floor is a key, a signature and the times, which is about 110 bytes.

Reading the code gave four causes. A Pull was padded to a third of its reply. Every record repeated its owner and addresses. A newcomer's 40 sessions pulled the same spans at once. And each old holder listed every stray to 8 members, at 22 bytes each time.

## What each change gained

The first is a newcomer among 23 holders of 8,000 records. The rest are that doubling, with 47,000 records of 6 owners and round trips of 100 ms. All are simulated, and count both directions with IP headers.

| Change | Bytes a copy |
|---|---|
| Batches as differences, no padding with a pass, sessions that keep off each other's spans, and slowing down on a refusal. These were measured only together | 145 with 4 owners, and 171 with 4,000. With the longer records of protocol 3, 168 and 192 |
| The doubling, with those and with fingerprints for 44 strays | 276 |
| Sessions follow a shrinking radius, and a summary that differs goes to two more members before it is listed | 259 |
| Fingerprints for 128 strays, and a pause while members are still pulling | 241 |
| A stretch has only copies that follow each other in the store | **227** |

Of the 227, about 135 are the copies, 47 the Pulls and headers, 39 comparisons and 20 offers, by counts of messages, which overstate a little.

On real processes the same doubling costs more. Each row is one run of 48 nodes on five cores, at the default cap, under 12 lookups a second.

| Commit | Bytes a copy | Lookups that failed or took over 5 s | Newcomers serve after |
|---|---|---|---|
| 29c9538 | 708 | 345 of 2,066 | 21 to 82 s |
| Just before cc39dd4, beside other work | 306 | 2 of 1,702 | 22 to 36 s |
| b3fc752, with the longer records of protocol 3 | **283** | **1 of 1,721** | 21 to 35 s |

The aim was 250. The gap to the simulation has not been traced. Real records have addresses, which the simulated ones lack, and that may be 20 bytes of it.

## Choices

- **Differences, not a compressor.** Each record is written as runs against an earlier one of its datagram. That is 100 lines, knows no field of a record, and lets the packer say exactly what fits. Deflate was not tried: keys and signatures do not compress, and it cannot be filled to a limit.
- **A pass in place of padding.** A reply to a Pull that shows a pass may be about nine times its request. The pass proves the address, as QUIC's token does, and the asker must be a neighbour within its allowance.
- **One request for one reply.** Several replies to a request would save about 20 bytes a copy more, and need a new transport. Four requests a session, and many sessions, already fill the holders' caps.
- **Corrections by listing.** A holder cannot tell an update from a new key, since that depends on what the home has. So it lists everything first, at 24 bytes a copy, and the member says which it has in an older version.
- **A sole holder deals, and refuses pulls.** Otherwise each neighbour pulls the same copies through its one uplink.
- **Other zones take lists only.** Pinging the home too cost an estimated half as much again for each lookup. With one lookup for all the strays around a point, 967 records reach their homes within a minute. Before, the homes of 783 had heard nothing.

## Wrong guesses

- That the duplicates came from sessions that raced. Most were pulled within a radius that had shrunk since the session began, and were thrown away.
- That summaries failed because a ball is not one span. Cutting them there changed nothing. They failed because late sweeps have few strays among many copies, so a stretch passed the 128 that a member looks at.

## Left to do

Comparisons are the largest waste. Every session goes down its own tree of fingerprints, also into neighbours who are only behind. A holder with a million records on disk will also need sums that it can keep for ranges, which a salt for each session rules out.
The courier still goes through all strays when a stage begins and when it is called, and keeps its acknowledgements in memory. No message would have to change for that.

## Counted by message

The size of the network is now counted more often while it grows, so radii shrink in small steps. That took the simulated doubling of the test, with 16,000 records, to 277 bytes a copy. This time I counted the bytes of each kind of message.

| Change | Copies | Pulls, and empty replies | Comparisons and calls | Offers | All |
|---|---|---|---|---|---|
| Before | 137 | 45 | 72 | 23 | 277 |
| A reply is checked against the radius that was asked for, and spans that have fallen out of range are dropped | 137 | 40 | 69 | 21 | 267 |
| A routine session leaves out the parts in which a neighbour who is catching up has fewer copies | 137 | 31 | 47 | 18 | **233** |

In those rows, a session that is itself catching up still looks at every part.

These figures flatter. Half of each stand-in signature in that test is zeros, which a batch packs away. That explains most of the gap to real processes.

On real processes those two changes took a copy from 283 bytes to 275, at e2229bb8. With whole signatures the test gave 293, and newcomers still compared their half-filled stores with each other.
Since 64eabc66 a newcomer leaves the large parts of another newcomer for later too, and names it as a source meanwhile. That took the test, with whole signatures, to 262. It has not been measured on real processes, so the aim of 250 has not been shown.

## Since members lag

The real doubling ran once at b15189be, with only the idle time of eight cores. Its nodes waited for a core 22% of the time, so it is no fair comparison with the runs above.

**A copy took 290 bytes,** so the aim is still missed. No answer was wrong, but 61 of 1,352 lookups failed or took over 5 s, all in the first minute. Newcomers served after 58 to 91 s, and then had all their records, which is what [lagging](lagging.md) is for.
Its further round of comparisons may explain the bytes. Lagging has been shortened since, and the run was not repeated.

Other sizes of the tree gain little, so none was changed. These are simulated, with the test's half-empty signatures.

| | Bytes a copy |
|---|---|
| As it is | 211 |
| Parts of up to 256 or 512 copies, in place of 128 | 213, 207 |
| Pulls that list up to 32 copies, in place of 64 | 215 |
| Up to 32 parts in a comparison, in place of 16 | 215 |
