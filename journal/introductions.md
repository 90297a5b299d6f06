# Introductions

**The problem.** Most members take no calls from strangers, so most answers named a provider that nobody could dial, and `find` called it online. At 29c9538, between two homes behind
Linux NATs with a seeder that was 25 minutes old, qBittorrent took 406 to 559 s or never finished, Transmission finished 0 of 5 in ten minutes, and Kubo never did. A transfer began only
when the seeder's next announce happened to fall beside one of the downloader's dials.

[docs/design/introductions.md](../docs/design/introductions.md) says what was built, and [docs/results.md](results-protocol-3.md#between-two-homes) has the latest figures. The clients are qBittorrent 4.5.2 on libtorrent 2.0.8,
Transmission 3.00 and Kubo 0.43.1. What is said of their behaviour is from their sources, and from `make nat-matrix`.

## Who proves the reader's address

A provider's program dials whatever it is told, so the address must be the caller's own. These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| The witness says where it saw the caller | One lying witness aims the program at anybody |
| The caller signs its address | The caller is the attacker |
| Several witnesses must agree | In `as-deployed` half of the members lie. Any quorum that the honest reach 99 times in 100, the liars reach as often |
| **The provider calls back** | It costs one more round trip, and a liar can still cause one short datagram to a victim for each that it sends |

The call back gave two things that were not aimed at. The key goes from reader to provider directly, so witnesses never learn it. And the two nodes try the very thing that their
programs are about to, so a failure is evidence, which `find` shows as `introduction-failed`.

Its price is that a pair between which no datagram passes is never introduced. That is 5% of the pairs in `as-deployed`. They could exchange no file either, so the figures leave them out and say so.

**Eight witnesses are too few.** With half lying, one in nine of the rest gone, and two legs that are each blocked for 5% of pairs, a witness is of use about 39 times in 100. Eight then all fail for about
2% of providers, and 16 for 0.04%. That is reckoned, not run. At b64dd2fc only providers behind routers kept 16. The check of who is online needed as many, so now every peer does.

**A newcomer knows too few listers.** A network that has more than one zone did not fit in the memory at hand, so 5,000 peers were also run with `maxZone, minZone` set to 600 and 240. There 1,629 of 1,648 introductions arrived within 2 s,
which missed the aim of 99%, against 1,644 in one zone. A reader who lacks 8 listers now finds more by a lookup. That alone gave 1,644, with a median of 0.30 s and a p99 of 1.05 s.
Among 20,000 peers with the real settings, all 1,628 later arrived within 2 s.

**A wrong guess: that a ring is a request like any other.** A client that is visited by an unlisted peer takes that for a sign that it has joined an island, and compares lists with it. Routers had always kept
such visits away. The first introduction made the provider send the reader some 70 datagrams, which a test of what a reader can learn showed. The three messages between the two homes now pass by all that is noted about visitors.

## Making a client dial

The plan was to keep the client's password after `attach` and use its API. That was not built. Transmission's API cannot add a peer, and can only make the client announce, which had given 12 s once and failed twice.

- **libtorrent** dials on the holepunch extension's `connect`, which the tracker already used for downloads that wait.
- **Transmission** has no such extension, and drops peer exchange if that is turned off, as our guide suggests. But it adds the `ipv4` and `p` of an incoming peer's extension handshake to its list whatever the settings, and dials that by uTP.
  A handshake may be repeated, so one connection names many peers. The sources of 4.0.6 and 4.1.5 read those fields too. Those versions were not run.
- **Kubo** has nothing of the kind, so it takes its RPC API.

So BitTorrent needs no password and no step beyond naming the tracker.

## libtorrent turns its seeder away

The first run had 2 of 3 for qBittorrent where routers keep ports, and 0 of 2 with the downloader's ports forwarded, although the routers' tables showed that the seeder's dial had come through.
libtorrent sends one uTP SYN, waits 3 s, and then tries TCP for 15 s. While that attempt is pending it takes a call from the same address for a duplicate, and keeps the one of the two that was
made from the lower port, or either if the ports are equal. So it dropped the working connection for the doomed one.

| Option | Result |
|---|---|
| Both simply dial | 2 of 3, and 0 of 2 to an open downloader |
| Name the seeder by `connect`, which is tried twice by uTP, and hold the announce's answer until a second after the introduction (01bcf897) | 4 of 4 in 1.8 to 6 s, and 2 of 2. It could also tell of a failed introduction in the first answer |
| **Answer at once without those seeders, and name them by `connect` afterwards** | 9 of 20 by itself, and 20 of 20 once it is repeated |
| Have the seeder dial first, and the downloader after it | Not built. It would lose downloaders whose routers have no firewall for themselves, who now work |

The hold was dropped because an old story failed: a finished download stayed published as a downloader. libtorrent sends no `completed` for a download that ends while an announce is under way.
**That the hold caused this was a wrong guess,** and so was the next, that naming the seeder before the answer did. A log of the announces showed the cause. qBittorrent restarts a magnet link once it has the metadata, the seeder
now knows the downloader and dials it again at once, and 32 KiB arrive within the 20 ms of the new announce. The node now asks the client, as a peer, whether it has every piece. The hold stayed out, since it made that window a hundred times longer.

**The first whole matrix failed,** at 1c9b35e9 with seeders idle for 20 minutes: qBittorrent had 9 of 20. Runs of one to four pairs had hidden that. A trace of the uTP packets of 18 further pairs showed two failures, and five pairs
whose SYNs had left within 30 ms of each other and crossed. Each side then has two connections and drops one at random. If those differ, nobody dials again. Answering at once had made that timing common.
Since f657b5d4 the downloader is told again after 1.5, 4.5 and 19.5 s, and the seeder after 6 s. The two changes were not measured apart, and the seeders of the second run were younger.

| Where routers keep ports | 1c9b35e9, idle for 20 minutes | f657b5d4, idle for 3 |
|---|---|---|
| qBittorrent | 9 of 20 | 20 of 20 |
| Transmission | 20 of 20 | 20 of 20 |
| Kubo | 20 of 20 | 20 of 20 |
| Transmission to qBittorrent | 20 of 20 | 20 of 20 |
| qBittorrent to Transmission | 19 of 20 | **18 of 20** |

Telling the seeder twice did not cure the last row. [The next section](#transmission-must-not-dial-first) has what did.

Naming downloaders to a seed by `connect` (4070f6e5) did not clearly help a Transmission that waited for a later qBittorrent: 27.5 s twice, against 32.5 s once. It was taken out.

## Transmission must not dial first

At 368544a6, 60 more downloads by Transmission from qBittorrent were captured at the seeder's router. Three failed. These are the first 57:

| Order of the first dials | Pairs | Failed |
|---|---|---|
| libtorrent's was dropped at the other router before Transmission's left | 50 | 0 |
| Transmission's left first, or the two crossed | 7 | 3 |

So crossing was only a part of it. Transmission repeats its SYN after 3 s, and by then the seeder's router is open. Whenever it goes first there are two connections.
In each failure libtorrent ended both as duplicates. Its FIN carries the reason in uTP extension 3, and libutp takes a packet whose first extension is above 2 for no uTP at all.
So Transmission never saw the end, went on sending to the dead connection for over 25 s, and turned away the seeder's next dial, since it had that peer already. No repeat can cure that.
The test's round trip is only 80 ms. Slower introductions, as on the internet, would make the bad order more common.

| Option | Result |
|---|---|
| Have libtorrent wait until Transmission has stopped repeating | Not built. That is 6 s for Transmission 3.00, and 12 s for a libutp that sends a third SYN |
| Hold Transmission's answer until a seeder has dialled, and say so in the wish, so that a seeding Transmission waits 2 s longer (e59f6d43) | libtorrent went first in 40 of 40, by 0.6 to 1.1 s, and 39 were done within 30 s. But the whole matrix then had **17 of 20 between two Transmissions** |
| **Hold the answer, and nothing else** (2349b0c2) | 20 of 20 in all five pairings. The median from qBittorrent to Transmission stayed at 14 s, since Transmission asks for pieces only every ten seconds |

**The flag in the wish came from a wrong guess,** that Transmission dials within half a second of being told. A downloader whose router has no firewall for itself must go first, so a seeding Transmission seemed to need a delay.
But it takes each step of the node's handshake at a pulse, and the captures put its dial at about 2 s. With 2 s more, its dial left just as the caller repeated its own. Both connections were dropped, and again ten seconds later, in step.

**Transmission as the later seeder** had the same fault, since it dials the waiting qBittorrent as soon as it has announced. Eight pairs took 22 to 72 s. With a seed's answer held too, eight took 11.9 to 12.4 s.

**Six introductions can all go to seeders who have just left,** and who count as online for a minute more. That cost one pair of qBittorrents in a traced run, where the one live seeder was never called, and probably one in the matrix. If all six fail, six more are now tried, up to 18.

Two downloads by Transmission from qBittorrent, of 80 with the hold, were late all the same. In the one that was captured, the clients had one connection after 3 s and exchanged their handshakes, and no piece was asked for.
The stream is encrypted, so the cause is not known.

The price is that a Transmission behind a router without a firewall for itself no longer gets through to qBittorrent by luck.

## A seeder that is named twice

With 20 hybrid torrents waiting in qBittorrent, one or two never dialled a later seeder that has only TCP. That was so in 5 runs of 5 once watches had come, and not at 92c0386.

A capture showed two uTP dials 4 s apart, and TCP after 8 s, for 19 torrents. libtorrent has no connection for up to a second before each of those steps. For the twentieth, the watch's lookup of every 35 s
had named the seeder again 6 ms before the step to TCP. A `connect` marks its peer as having uTP, so that was a third uTP dial and a third failure, after which libtorrent dials a peer only when it is told to.
Before watches, all namings were 35 s apart. A notice comes at any time, and with 20 torrents that were added a second apart, one period always fell into the gap.

| Option | Result |
|---|---|
| Ignore notices | Passed once. A download waits up to 35 s longer |
| Restart the period at each notice | Not built. The notice under a hybrid's other hash, or one for another seeder, can fall into the gap as well |
| **Name no peer twice within 12 s, for both hashes together** | 5 runs of 5 pass, and the first naming is as early as before |

libtorrent sends the same `key` under both hashes, which is how the node knows that they are one torrent.

**That was not all.** With 39 other members waiting for the same 20 torrents, one download of the 20 still missed its seeder.

| Step | Runs that passed |
|---|---|
| The 12 s alone | 0 of 1 |
| Also naming an open peer only every 100 s, and no offline one | 3 of 6. The guess had been that libtorrent's queue of dials outlasts a period |
| **Also sharing 200 fellow downloaders among the waiting torrents** | 6 of 6 |

The captures showed qBittorrent at its limit of 500 connections for the first 16 s, with 780 downloaders to try that had nothing either. A seeder that was named in that time was dialled by uTP and never by TCP.
libtorrent's source ends another connection for each that comes in at the limit, as the node's own do, which is the likely way. The second step stays, since a seeder with only TCP that comes back would otherwise have used up its three tries while it was away. That is from the source, and was not run.

**One download in 140 was still late after that.** I did not get that miss again in 7 traced runs, so its cause is not proved. The traces show two ways to it. A seeder beyond the first page is found by the lookup of every 35 s,
which took up to 5 s, and the download then took 8 to 22 s more. That leaves little of the 75 s that the test allows, and none for a lookup or a naming that fails, which cost a whole period.

Each row is four runs that shared one busy core.

| Step | From finding the seeder to the end, for the slowest download of each run | Downloads that took over 15 s |
|---|---|---|
| Before | 20, 22, 21 and 18 s | 29 of 78 |
| Naming seeders 12 s before other downloaders (the commit "tracker: let libtorrent try a new seeder before other downloaders") | 17, 23, 21 and 19 s. Removed | 16 of 80 |
| **Giving a download that has just ended 10 peers and not 40, while others wait** | 13, 14, 21 and 13 s | 2 of 80 |

**Wrong guess:** I had blamed the downloaders that are named together with the seeder. A capture then showed three downloads ending every four seconds, each time with a burst of 86 dials.
libtorrent dials 30 of a tracker's peers at once, and each of those bursts was followed by three seconds without a dial. So every new seed, with its 39 waiting downloaders, held up the downloads that were left.
A lookup or a naming that fails, or a lookup that breaks off before its last page, is now also tried once more after 12 s. The last two rows both have that.

## What is left

- **Transmission takes 10 to 25 s** with or without an open port, since it chooses whom to serve every ten seconds.
- **A seeder's router without a firewall for itself** takes the downloader's first datagram for its own, and then gives the seeder another port toward that address. The two nodes may still meet, since their datagrams cross,
  so nothing shows it beforehand. A download that has got nothing by its second announce is told the cure. Dialling within a few milliseconds of each other would get through, which Transmission's half-second pulse rules out.
- **One router that changes ports is as hopeless as two** if the other filters as Linux does. Guessing ports would mean hundreds of dials on a stranger's word, so such a pair is told at once.
- **A seeder with only TCP that turns libtorrent's first dial away** is not dialled by TCP again while the download is watched. Only an announce takes a failure off libtorrent's count, and each naming adds one.
- **Reach is the node's, not the program's.** To know the program's, a member would have to dial it by TCP on request. That was not built, so a verdict never keeps an address from a program.

## Relays for Kubo

An offer is a pinned block with a fixed text. Kubo then publishes it as it does any file, with its own addresses and under the rule of evidence, and the node needs no state for it.

Kubo can take relays from among its connected peers, but by its source it looks at those ever less often, down to once an hour. Static relays are used at once, so the node writes those. A Kubo that has a relay
names no other address, so the node adds its listening ports, or there could be no introduction. With the provider's node stopped, so that only the relay could help, a file came in 3.4 s.

A lookup of Kubo's is put to the rule of evidence before it is introduced. As first written, that call also became the program's last word, and so could have withheld its leases or released them. It was caught by reading, and has a test.

## Watches and scrapes in the tracker

A download that nobody else has makes no lookup after its first two minutes. On virtual time an hour's wait takes at most 5, where it took 121. A key with other owners is still looked up every 35 s, since a watch shows neither an owner who comes back
nor one beyond the first page. At first the watch was trusted from its start. The story of rtorrent then failed once in a full run, and not in 8 runs by itself. A lost notice is the likely cause, but that was not shown.

Of 1,000 absent hashes scraped in a burst on a devnet of 20, 92c0386 answered 20. With the bulk lookup all are answered, in 1.3 s. That is one run of each.
