# One machine for many users

At 48d5d43a one node among 301 members made 333 lookups a second with its core half idle, and almost none when it was offered far more.
The aims were 3,000 new keys a second on one core, 15,000 on eight, and 40,000 under Zipf's law at the public gateway.
**We reached about 2,200, 9,500 and 18,000.** [docs/busy.md](../docs/busy.md) has the last figures. All are from real processes, by `lab/onenode` or its forerunner.
Those marked † are single runs on a shared machine whose speed varied threefold, so only their counts of packets can be compared.

## What each change gained

| Change | Before | After |
|---|---|---|
| No pause after a convoy while lookups are queued, in an earlier experiment | 333 a second | 1,000 |
| Convoys that go on past a lookup which shares no peer | 51 packets a lookup † | 6 † |
| Identical lookups share a reading, and begin 50 ms apart | 50 packets a call for hot keys | 0.4, at 25,000 a second |
| Cryptography, sending and HTTP beside the core, on eight cores | 1,800 a second on one | 2,500 |
| Shards, on eight cores | 2,500 new keys, and 10,300 at the gateway | 8,900 and 20,000 |
| Shards that also say who is online | 2,500 at the router | 8,300 |
| Fewer scans of members and queues, and a shorter wait behind a backlog | 1,700 a second on one core, with 2,500 offered | 2,200, all that was offered |
| Refusals without the lock, and paced, at 18,000 offered | 2 to 5 a second | 87 to 100% of the peak |
| Members remembered, among 2.2 million | 8.3 ms a lookup | 1.6 to 2.6 |
| Shared readings of the system's sockets | 3 ms or more for a repeated announce | 0.7 |
| A bound on announces in progress | 192 a second, all too late, on a starved machine | 1,400 with 3,000 offered |
| Watches leave the HTTP server | 71 kB each | 23 |

The first pass over the bookkeeping was not timed by itself. The warm lookups are of 20 keys at once, whose members even a quiet node remembers, so the growth of
that memory is shown only by its unit test.

## The roofline

These are estimates from the profile. With five packets a lookup, system calls and sealing take about 37 µs, half a signature 24, and TCP 45. That allows 9,000 lookups a second on a core and
72,000 on eight, and an overloaded node could keep all but the 5% that its refusals take. A lookup takes 390 to 570 µs. A reused answer costs only HTTP, but Zipf's law leaves a real lookup for about two calls in five, since "not found" is never reused.
So 40,000 at the gateway need 16,000 real lookups. A repeated announce needs a TCP connection and one question to the kernel, perhaps 150 µs. A warm lookup at full size has 88 packets, or 0.6 ms.
A watch needs a connection and a goroutine, about 8 kB.

The rest is the core, at 70% of one thread, and its profile is flat. No function has 2% of it. A lookup allocated 80 kB, and each of its 24 answers passes through
a dozen layers. Going much further takes a lookup that keeps its members in flat arrays and judges them once.

## Three ways to use more cores

**Work beside the lock** was built first (`driver/spread.go`). It gave 2,500 a second on eight cores, since over half of the time needs the core's state. We had guessed 5,000 to 9,000.
It stays for two or three processors, and for the lookups that shards do not make.

**Lanes within one peer** would share its table, gauge, view and marks behind finer locks. It was not built. A lookup makes about a hundred calls into that state, every new field would be
a data race, and the simulator would not run what is deployed.

**Shards as whole peers** won. A restarted client already keeps every promise by itself, so a shard is one: it needs no new rule of trust, and shares no memory with its parent. Only the marks
must be in one place, and the parent adopts each answer. Shards are split by position, so each meets a part of the members, and its bundles stay as full as one core's would.
The price is the upkeep of a few more clients, ports that the system chooses, and that a shard must find the silent again. A light client would have needed no list, but asks twice as many peers.

## What failed

- **Huge pages for the heap** changed nothing: 617 and 664 µs against 658 †. We had taken the core to be bound by memory, and it is bound by instructions.
- **Shards outran their parent.** With 60,000 marks, more than it keeps in memory, 36% of the calls for large pages failed, probably while they waited to be adopted. A full parent now refuses them at once, and none failed in the next run.
- **The parent declined most of the router's large pages,** since a shard that stops at enough live providers has no heartbeat of the others. That gave 124 a second. The load then counted 167 answers with only some of their 20
  providers as wrong. It did not yet know the router's unconfirmed answers, which their timing suggests they were. In the next run it did, and found 2 of those and none wrong. The 167 were not examined again.
- **Keeping the verdict on a program for a second** was the obvious cure for announces. It would publish a client for that long after it had moved into a VPN. Calls share a reading of the sockets that begins after they came instead, as lookups do.
- **A check of the marks without the lock** would save a turn for each answer. Each version of it that we sketched missed a case, such as an update that becomes durable later, or a mark under a floor. It was not built.
- **Lookups that ask for an explanation shared nothing** at first, so a simulation with explanations had another history.

## What is left

A new key's announce costs 2.5 ms, most of it for the publish. One list is held to its 512 turns. Beyond 50,000 marks the parent folds and recalls them on its one core, which
bounds large pages. A node that runs flat out still takes 87% of small networks' caps, though the bystander was served as quickly as before. Profile-guided optimization was not tried.

## Shards beside faults

These are single runs of real processes on a shared machine, by the scripts that are now [`shards/partition`](../lab/scripts/shards/partition.py) and the checked history with `--busy`. Four shards ran, as their sockets and datagrams showed.

**Shards denied saved keys in a partition.** `partition.py --liars=15 --away=26` cuts off 26 of 80 members, who save 60 keys, while 15 liars answer on both sides. It asks two busy nodes for
those every 4 s, through shards and past them. A new shard assumed that 85% usually answer, and so was content with the 68% that it heard. Shards now inherit their node's usual rate and its known liars.

| Build | Age of the nodes | Denials in plain calls | In calls that no shard takes |
|---|---|---|---|
| Before | 2 minutes | 801, about 31 in every round | 17 |
| Shards inherit | 2 minutes | 27 | 18 |
| Shards inherit | 6 minutes | 20, from 12 to 20 s into the cut | 0 |
| The node also declines denials, as below | 2 minutes | 13, of which 6 before any shard ran | 12 |

What remained comes in bursts, probably when a census has lapsed and a lookup's own sample is lucky. That was not traced. Nodes do it too, which is the open bug liars-on-both-sides.
A node now also declines a shard's "not found" while its own polls show a fall. In such an outage it looks up absent keys on its one core, and that cost was not measured. A page that a shard calls whole has no such second check.
Without liars and with 38 cut off, nobody denied a key even before.

**Histories.** `history.py` sends most reads through one such node, among 65 honest members and 16 liars, with updates, withdrawals, pointers, blocks and a kill of that node.

- With the race detector, restored disks and a partition, 8,900 reads broke no rule, and there was no race. That build never started shards by itself, so its `shardAt` was 4.
- With 600 absent keys a second offered, and kills, a partition, emptied disks and pauses, 22,000 reads had no wrong answer. The script made three false alarms, and was corrected. It took liars' records for the blocked
  owner's, called the node while that was starting, and did not know that `/v1/held` leaves out blocked owners.
- The same seed after the first cure, on a busier machine, **failed**. The node refused 31 of 411 lookups of saved keys on a healed network as busy, and one call took 11.1 s. The script also still called the node
  while that was starting, which it no longer does. No answer of the busy node was wrong. During the partition, four other nodes returned versions that had been replaced over a minute before, which was not traced.

**Pages of 20 at the router** had no wrong or unconfirmed answer in 32,000 calls among 301 members, with 1,000 keys. Half were refused on that machine. So the 167 did not recur, and remain unexplained.
