# N7: floods from forged or many addresses kept readers from being served

This page has the network's part of N7, which is **partly open**. [The doors](../vpns-and-doors/n7-local-doors.md) have their own.

**Found by** reading, and then shown on real processes: 16 honest members and 4 that replay an old version, at the default upload cap, and a client that makes 20 lookups, one a second. One run each, on a very busy machine. No answer was stale.

| Flood | Before | Now |
|---|---|---|
| None | 20 right within 5 s | 20 |
| 1,000 requests a second to each honest member, from the reader's forged address | 13; 5 late, 2 timed out | 20 |
| The same from ever new forged addresses | 2; 18 timed out | 20 |
| The same from 10,000 real addresses | 1; 19 timed out | **5; 15 timed out** |
| 30,000 handshakes a second to one member, from 20 hosts in 5 subnets | 142 of 200 strangers served, at 0.8 cores | 194, at 0.5 |
| Over 100,000 datagrams of garbage a second, from one host | 200 of 200 | 200 |

**Cause.** Shares went by a source address that nobody had proved. So a forger could spend its victim's share, or have a new one for each request. And the shares of the processor were fixed, so 20 of them were all of it.

**Fix.** Every reply has a *pass* for the host that it goes to, and requests bring it back (`rpc/pass.go`). Those are booked a second time, in accounts that a forger cannot touch, and are served if either account allows it. The socket's filter
spares them too, unless they are the flood. A request without a pass is served as before, so nobody waits for a handshake. The pass takes half of the header's random salt, so earlier releases work with this one.

Strangers now get half of a core in all. As that fills, each host's share shrinks, so those who keep asking are turned away before one who asks once.

**Tests.** These failed before the fix: `TestAForgerCannotTakeAReadersShare` in `internal/dht`, and "five subnets" and "1,000 hosts" in `TestAFloodGetsOnlyItsShare`. `TestAForgedFloodDoesNotThinItsVictim` covers the filter. `make floods` still passes.

**Cost.** No bytes or packets. Three hashes for each exchange, and a few kB for the passes that a peer holds. Without a cap, a node serves about 8,000 strangers a second, where it was 16,000. Whoever once had an address, or saw its traffic, can go on forging it.

## Still open

- **Hundreds of real hosts can use up a home's upload,** and its keys then time out. At the default cap a member gives about 80 full answers a second, and each host need ask no more often than an honest reader. A forger can do the same to readers who hold no pass yet, since a first
  request looks like a forged one and even refusals are capped. Ranking hosts by ten minutes of their history would help in a large network, against real addresses only. It was not built. `TestAThousandHostsCannotKeepAReaderWaiting` is expected to fail.
- **If a flood silences all the honest members that a reader can ask, it believes the replayers** (R8). It receives the very same datagrams as when those have died and the rest are honest survivors, who must be believed.
  `TestReplayersAreNotBelievedWhileAFloodSilencesAllTheHonest` is expected to fail.
- **Placed IDs can have about one peer in 400 called offline:** one with no honest member within its witnesses' radius. A wider radius makes that rarer, for more heartbeats from every peer, and never impossible. Its records are still returned.
  `TestAnOwnerWithNoHonestWitnessIsNotCalledGone` in `presence` is expected to fail. It was not run on real processes.

## Outside the promises

| Case | Tried | Why |
|---|---|---|
| IDs announced at a victim's address, by gossip | Ten brought it 2.1 to 2.5 kB/s from 20 members. A publish and a lookup were right meanwhile | The bound on amplification is for what a request sends to its source. This takes minted IDs and a running member, and reaches only public addresses, with no byte that the attacker chose. To members such IDs are Sybils that never answer. A limit for each address would let liars take an honest member's place there. It remains a way to harm outsiders, which grows with the network. `TestIDsAnnouncedAtAVictimsAddressBringItNoTraffic` in `internal/dht` is expected to fail |
| An untested IPv6 address in an announcement | No | It gives the attacker nothing that gossip does not |
| One host's updates keep disks writing | 470 kB/s on real processes, while 20 of 20 publishes were saved | It is rationed by address, as promised |
| Only Linux thins a flood, and garbage is not thinned | The table above, on Linux | Everyone was served. A flood that fills the link is beyond any protocol |
| 7,000 IDs are half of a member's polls | No: it takes 50,000 peers | They can mislead it about round trips, loss, its clock and its IPv6 address. Whether that breaks a promise has not been shown either way |
| Two keys share a point | Only in `TestAHolderWhoShowsAnotherKeyAtTheSamePointIsNoLiar` | The other key's records are never returned. They take room on pages, as records under the key itself would for no work |
| A stolen secret; no forward secrecy | No | The thief is no stranger, and secrecy is not promised |
| Links are not signed | No | A link is the user's choice of whom to start from. A stranger cannot change a node's, and a signature would need a key that came by the same way. A newcomer among Sybils is [R7](../membership/r7-newcomer-among-sybils.md) |
| A relay poses as the way to a peer that doubts its address | No | It can neither read nor change what it passes on. When it stops, that is one blocked pair, and the peer's announced address is tried in turn |

**Later.** [Floods, and the peers who were there before](../../floods-and-earlier-peers.md) takes up what this page leaves open.
