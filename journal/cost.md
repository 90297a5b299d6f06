# What a lookup costs, among strangers and among friends

This goes on from [speed.md](speed.md). The aims were 13 ms of processor time for a lookup among strangers, 30 for a publish, and twice the lookups per CPU-second of 29c9538 in `make bench`.
**All three were missed.** All figures are from real processes.

## A cold benchmark

`make bench` is warm, and sees no key exchange or puzzle check. `make bench-cold` tries 2.2 million keys, and keeps those in one node's lists and in the homes of 100 keys, each in a zone of its own.
So every peer of a call is a stranger with real work, and the node needs no switch. The node is then asked by strangers itself. A call costs the caller's time, and that of serving each request.

## The puzzle check

| One check over 256 KiB | µs | Garbage |
|---|---|---|
| The library | 177 | 264 kB |
| The minter's Argon2id, which keeps its memory | 229 | 0.5 kB |
| **The same with AVX2, two rows at a time** (66bfa88a) | 65 | 0.5 kB |

speed.md turned down an Argon2id of our own. Since then the minter has needed one, so using it for checks removes a second implementation. A fuzz test holds it to the library's results, and the audit still uses the library.

| `make bench-cold`, in turn on 32 idle cores, ms | 85052a4d with the library's check | 10387e33 |
|---|---|---|
| A lookup | 30.7, 27.6, 31.8 | **18.3, 21.5, 18.1** |
| of that at the caller | 19.9, 18.3, 20.3 | 8.2, 8.0, 8.2 |
| A publish | 69.6, 64.0, 73.4 | **37.0, 41.1, 38.5** |
| Serving a Store | 1.43, 1.33, 1.50 | 0.60, 0.69, 0.69 |
| Joining, in CPU-seconds | 10.2, 10.2, 9.4 | 3.7, 3.7, 3.7 |

On four cores of a busy machine, one run each gave 23.9 and 68.2 ms at 92c0386, and 14.4 and 34.2 just after the change. A later run there gave 20.8 and 42.7.

What is left is mostly waking up. A stranger's bare Ping costs a sleeping node 0.14 to 0.22 ms on these virtual machines, and a lookup has 44 requests. With the caller's 44 key exchanges and 25 checks, the floor is 10 to 13.5 ms.
Only fewer requests would get well below the aim.

Minting became quicker too. With 15 µs for the key, a try takes about 80 µs, so by arithmetic a mint takes 1.4 core-minutes where we had said 3.3. An attacker could always have done that, so the threat model's prices were too high.

## The warm benchmark

The profile is flat. System calls take 35%, the scheduler's sleeping and waking 15% with some overlap, allocation 8%, sealing 7% and the disk 5%. No function of ours has over 2% by itself, since each of 24 holders wakes with cold caches.

A woken Go process takes 62 to 89 µs to echo a datagram. For 25 requests that is 1.6 to 2.2 ms, and the aim is 1.7. So no tuning reaches it while every lookup wakes its whole home.

### Spot checks

62% of the benchmark's lookups repeat a key that their node has asked for before.

| Option | Verdict |
|---|---|
| Keep settled answers for a few seconds | Not built. The promise allows it, but a user who publishes and then looks would see the old answer. |
| **Ask three holders whether anything has changed** | Kept. [The design](../docs/design/spot-checks.md) has the conditions. |

They help only keys that one reader repeats within 10 s, and nobody else's.

| Lookups per CPU-second, in turn on 32 idle cores | 29c9538 | Ours | Packets | Ratio of medians |
|---|---|---|---|---|
| `make bench` at e2229bb8 | 253, 311, 280 | 454, **146**, 492 | 24, 41, 24 | 1.62 |
| 10387e33 with spot checks off, and without the benchmark's first part | 301, 239, 311 | 262, 240, 276 | 50, 51, 48 | **0.87** |

So a lookup that is not a repeat costs more than at 29c9538. It now takes 19 kB for 14.5, since first answers bring more records, and I did not apportion the rest. Publishes were no dearer: 55 to 63 per CPU-second against 48 to 61 in the second row's runs.

**In the run that gave 146, the honest network salted its homes.** Each node held 5,142 records for the usual 835, and made 8 publishes per CPU-second. The host was short of processors in that run too. I did not find the cause.

On four busy cores, once each, spot checks for keys of one page took 253 to 352 and 50 packets to 34. Those for keys of several pages took the packets on to 24.

### Batched socket calls

A lookup's requests now leave in one `sendmmsg`, and a node that has read a datagram no longer asks for a second before it sleeps (6c4fa777). It was not measured by itself. The profile allows it a few percent at most.

### Left, on the profile's word

| | Could gain | Why not |
|---|---|---|
| ChaCha20-Poly1305 or AES-GCM for NaCl's box | 2% | It changes every datagram, and a Raspberry Pi 4 has no AES |
| A looser collector at busy readers | 5% | It doubles their memory |
| Checking only some of the puzzles | 1.3 ms of a cold lookup | It changes the argument for safety |

## Beside Mainline

With upkeep a lookup costs 24.6 ms, against Mainline's 14.5 on the same cores. The lookup itself is 6.2. The rest is 1,000 nodes idling at 0.6 ms a second, shared among 25 lookups a second, and Mainline does no upkeep in that comparison.
Idling is 2.3 datagrams a second. Its profile has 22% in the scheduler, 18% in key exchanges, which the benchmark makes all nodes forget, and 12% in the harness's own sending. Only fewer datagrams would halve it.
