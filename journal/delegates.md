# Publishing a library through delegates

## The problem

Each key of a library was published alone. At the default cap that gave 2.1 keys a second and 22 kB a key at 29c9538, and 3.7 and 12.8 kB with [the ledger](ledger.md). The aim was 30 a second and 1.5 kB.
Among 500,000 members an import must also stay within 1,000 addresses in two minutes, and one key alone takes 44.

The backlog has half of the cap, which is 46.7 kB/s. A record in a batch takes about 111 bytes, of which 96 are its key and signature, and about 126 with its share of a header.

| Design | Owner's bytes a key, by arithmetic | Keys a second | Addresses |
|---|---|---|---|
| Batches to all 24 holders | 3,000 | 15 | every holder |
| Batches to 10, and repair for the rest | 1,260 | 37 | half of them |
| One delegate for a lot, with receipts in pages | 320 | 145 | a zone's listers |
| Three delegates with a third of the home each, and a fourth for the missing | 640 | 73 | a zone's listers |

## What was weighed

**Ten direct copies** meet the aim on paper, and were not built. Twelve IDs beside a key would get all ten copies of one record in 300. The other 14 copies would come by repair at over twice the bytes,
and a member that lacks records names sources, which slows other people's lookups. It also does nothing for the router.

**One delegate** is cheapest for the owner. But 24 receipts are three datagrams, so the delegate would keep state for the owner to page through, and one liar would have a whole home in its hands.
A request that names only 10 members has its receipts in one reply. That made the delegate a plain fan-out with no idea of homes, and gave each home three independent delegates for nothing.
Where keys do not share holders, the repeated record rides in padding that the reply needs anyway.

**Direct batches to the whole home** are the same code with the owner as its own delegate, so both were built, in 84f716a. They stay for networks of up to 12 members, and for an owner without a cap.

## Three things that a delegate breaks

The owner no longer talks to its holders, and three rules had relied on that.

*Silence.* An ordinary publish discounts a member that is silent three times. Through a delegate, silence may be the delegate's. My first rule was "at most 8 closer members have not signed, and 12 have".
An attacker with 12 IDs beside the key and one lying delegate passes that with no honest copy. A limit on the home's population does not help enough: 27% of homes have 16 honest members or fewer.
What works is to count the unsigned, since the honest must all be among them, and to ask one more delegate for each. To replace a busy delegate would let liars win by keeping the honest busy, so one that does not answer counts against.

*Newcomers.* An ordinary publish asks four neighbours for their lists. A lying delegate could choose which of those to pass on, so each holder signs the reach of its closest 20 into its receipt, in one byte, and 12 must agree.
Letting holders refuse when they are not among the closest 20 was not enough: a Sybil further out signs anyway, and becomes the eighth.

*Seniority.* A delegate that is given a key can have accomplices store it first. So the hashes go ahead through three others. These heralds are a quarter of what the network sends for a new key.

A fourth was the owner's subnet, which may win only a third of a page's lottery. Treating delegated records as of unknown source would have put all libraries of a key into one third. Believing the delegate would have let an attacker invent subnets.
The source now has a half for each, and counts against both. The price is that an attacker can name one honest subnet as its own, and share that subnet's third.

## What each part gave

Simulated among 1,000 members with 30% churn an hour, 1% loss, 5% of pairs blocked and 20% Sybils, for 100 s at 84f716a. No run had a violation, and the lab checked every key's receipts against the true closest 20.

| | Keys a second | Bytes a key |
|---|---|---|
| Each key alone, without churn | 3.7 | 13,200 |
| Direct batches, mixed attack | 15 | 3,198 |
| Delegates, mixed attack | 49 | 912 |
| Delegates, Sybils stall | 47 | 946 |
| Delegates, Sybils race for the key | 50 | 934 |
| Delegates, Sybils forge receipts and lists | 41 | 1,186 |
| Delegates, Sybils refuse to sign and report crowds | 40 | 1,215 |

The fewer keys share a home, the smaller the lots. These two runs had 31,250 members, without churn.

| Members for each key | Keys a second | Bytes a key | Addresses in two minutes |
|---|---|---|---|
| 0.3 | 36 | 1,106 | 334 |
| 20, as for 100,000 keys among 2 million | 18 | 3,216 | 330 |

The work moves, and does not vanish. Among 40 real nodes the others send 6.0 kB for each key as delegates and holders, and 1.0 kB for repair.

## On real nodes

Forty nodes ran in one network namespace, each at an address of its own, with 50 ms added each way and the default cap. One was given its keys through `POST /v1/batch`. Its bytes include IP and UDP headers and all upkeep.
After each phase, 400 keys were looked up from the other nodes, and all answers were right.

| | Commit | Keys | Keys a second | Bytes a key |
|---|---|---|---|---|
| Default cap | aaa8730 | 100,000 | 52.9 | 889 |
| No cap, so direct batches, with all nodes on two full cores | aaa8730 | 30,000 | 248 | 4,156 |
| Kubo 0.43.1's sweep among 40 Kubos, without a cap or delay | | 4,025 | about 1,000 | 4,685 |

My first attempt at measuring Kubo put all its nodes on one loopback interface. Its connections then left from the address that they went to, and the owner seemed to send nothing.

## Forty members with liars

`lanternway-lab run scenarios/library-1k.toml --set network.nodes=40 --set event.0.keys=12000 --set duration=7m` has real processes with 20% Sybils, 1% loss and 5% of pairs blocked. It ran once, on six cores that other runs shared,
beside a large simulation. The nodes had [the patch for memory](packed-stubs.md#tried-and-not-kept), which changes no traffic.

All keys were saved with receipts, at 34.2 a second. Every lookup succeeded, and no rule was broken. **The run fails,** since the owner sent 1,967 bytes a key, against 1,500. That is more than the 1,220 among 1,000 members. The cause was not sought.

## The owner's disk

With lots, the owner still wrote 17 kB for a key, by the kernel's count. Only about 1 kB of that was data.

| Change | Bytes a key |
|---|---|
| 29c9538 | 63,000 |
| Lots | 17,000 |
| Writes that no caller waits for share one sync in 250 ms | 9,400 |
| The reserve is taken with `fallocate`, and rows are no longer JSON | 3,000 |

I had guessed that syncs were all of it. The other half was the log's reserve, which was written as zeros. The kernel keeps such a write in large pages, and counts a whole one as dirty at each later append.
In a loop of appends of 10 kB, that gave 57 kB for each, zeros written page by page 30 kB, and `fallocate` 18 kB.

The aim of 2 kB is missed. Among 40 members the owner also holds seven tenths of its own records, and each of its four syncs a second dirties a few pages. Without a cap, where syncs are shared by more keys, it is 2.1 kB.
