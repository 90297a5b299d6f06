# Who is online

These were the rules in full at 1b7f746a. [The design page](../../docs/online.md) is the one that is kept up to date.

A record stays findable until it expires, which by default is up to a day after its owner's node has stopped. An owner can ask for as long as the network's `max_lifetime`. So most of a popular key's providers may have left. With `?online=true` each record of an answer
also says whether its owner's node is running: `true`, `false`, or `null` if that could not be learned within 2 seconds. Those who are online come first and those
who are not come last, and otherwise the page goes by [who can be reached](../../docs/guides/routers.md) and then keeps its order. `find`, `peer`, the status page, the tracker and the IPFS router all ask for this. `--no-check` turns it off for the two commands.

A caller who wants to download needs only a few live providers, and can add `&enough=5`, or set `Query.Enough` in Go. The answer has the same records, but the checks of each page stop once so many owners are found online, and the rest are `null`.
`get`, the tracker and the router do so at 5. The tracker checks all for a client that is getting nothing, and the router does if the request has filters.

"Online" is about the owner's node. It does not say that the program at the record's address is running.

## How it works

[design.md](README.md) defines the words. A *member* is a peer that strangers can reach, and a *lister* is a member that is asked who stands around a position.

*Invariant: one honest witness is enough to show that a peer is online, and only the peer itself can make the evidence.*

A peer's **witnesses** are the 16 members closest to its own position. A **heartbeat** is the [agreed time](clocks.md#signing) and the peer's public addresses, signed by the peer.

- Every peer sends each witness a heartbeat every 25 seconds, and at once when its addresses change. Nothing comes back, so it works behind any NAT, and a heartbeat that is some seconds late counts like any other.
- A peer may lack the IP version of those around it whom a reader can ask. So if fewer than 4 of its witnesses have both versions, the closest such members among the next 256 are added, as **bridges**.
  A peer sends heartbeats to those four in each of its versions in which it does not send to all of its witnesses. A bridge can show a heartbeat, and its denial does not count.

A reader checks each owner as soon as its record arrives, while the lookup is still waiting for other holders. One heartbeat ends a check, so it begins small. If the owner is in the reader's own zone, the reader
asks 3 witnesses. Otherwise it asks 6 listers for two each, and two more listers after each denial, up to 14. For a page's first two owners it begins with twice as many.

After six denials, or one patience, it asks every witness on every lister's list. Each lister has given a digest of its list, so one that several have is fetched from only two of them, or from all if those do not bring it.

- **Online:** any witness shows a heartbeat of the last 55 seconds.
- **Offline:** nobody has shown one by the time that all should have answered, and at least half of the lists deny the owner. A list denies it if half of its witnesses say that they have no heartbeat.
- **Unknown:** anything else. Silence alone never makes an owner offline. Nor does a witness that has only just begun to serve or has been away, or a witness or a reader that is [strained](overload.md#what-a-peer-measures). A reader calls nobody offline until its lists are of age. While over 35% of the members are silent, they may be beyond a partition with the owner. Nobody is then called offline, unless fewer than 8 members are silent. A reader pings up to 192 members to find that out, unless the network has over 64 and under 22% of its sample are silent.

Among up to 64 members a reader pings them all before it says "offline", at most once in 10 seconds, so that share is exact. In a larger network it is estimated from the witnesses and 32 polls, so between about 25% and 50% readers can differ, and all 16 witnesses' denials are enough.

An owner whose newest heartbeat is over 32 seconds old has probably just left. On a first page it comes after the others who are online.

A verdict is reused for 10 seconds, so a node that stops is reported offline after 65 seconds, if enough of its witnesses answer.

So `false` means that the owner's witnesses do not hear it. A node that is cut off with under a third of the members cannot be told from one that has stopped. Nor can one whose side of a partition has lapsed from the lists, or whose witnesses all lie.
That is why an offline owner's record is still returned, by the tracker and the router too, and only comes last. A node that stops together with most of its witnesses, or with a third of the members, is `null` until those have lapsed, which takes about half an hour.

A witness may show a valid heartbeat whose time is over 55 seconds off. Either the owner's clock or the reader's is wrong, or the witness is replaying an old one. The reader cannot tell which, so such a heartbeat shows neither that the owner is online nor that it is offline. One that is over 21 minutes off counts as a denial.

## Popular keys

*Invariant: a holder can save a reader a check, and cannot change its outcome.*

If a key has three owners or more, or is read from [caches](caches.md), the reader first asks a holder that has just answered for its owners' heartbeats. It takes those of the last 30 seconds, and checks the other owners as above.
But for the first two, an owner waits for that until three holders list it or the page has settled, since liars show owners who will not be on it.
If the holder says that the key has other readers, the reader afterwards leaves the heartbeats that it had to fetch with all the holders. Holders fetch nothing themselves, so a key that nobody reads costs nothing.

## When an owner moves

*Invariant: one heartbeat tells readers of a move, however many records the owner has.*

A record signs its addresses as templates, such as `/ip4/0.0.0.0/tcp/6881`, apart from the IPs that fill them. A reader who asks who is online fills in the IPs that the owner has signed last,
whether in the record or in a heartbeat. So `addresses` can be newer than `signed`. An address that the owner gave in full is never changed. Lookups that do not ask who is online, and early records, have the IPs of the record itself.

- A heartbeat of the last 30 seconds ends a check at once, since an honest witness may have no later one. After an older one the reader hears the other witnesses out, and takes the newest.
- The reader remembers the heartbeats of the last 256 owners whom it has seen to move, so a replay cannot take that back. It forgets them at a restart, and so hears the witnesses out after any heartbeat from before its start.
- With honest witnesses, readers therefore have the new address 10 seconds after the owner has noticed the move. Liars who answer first can make that 40 seconds, and so can the holders of a popular key.

A heartbeat has the same addresses as the peer's address record, which anyone can look up by the same key. It can be verified by itself, whoever brings it.

## When a whole page has left

If nobody on a first page is online and the key has more owners, the reader reads up to 12 more pages. Later pages list the owners in order of a hash, so the reader can split
the range of that hash into up to 8 parts, and read those at the same time. Owners whom it finds online there replace up to 5 of the page's 20, from the end. So the
earliest providers keep their places, and a caller who goes on to the next pages still sees every owner.

Once one owner is known to be online, the answer waits for the other checks only until 3.5 patiences after the call began. That is about a second. Time in which the upload cap holds checks back is added, up to 1.9 seconds in all.

## When a few are enough

With `enough`, the reader checks one owner more than it needs, and does not count itself. As soon as one of those checks fails, or has taken 1.5 patiences, it checks all the others.
Once anyone is known to be online, it waits for no check longer than that, since finding an owner offline takes longer and would only move it to the end of the page. If nobody is online, `enough` changes nothing.
An unchecked owner who has moved is returned with the addresses in its record.

## What an attacker can do

| It tries to | What happens |
|---|---|
| make a live peer look gone, as a witness or a lister | That works only if the reader hears no honest witness, or no honest lister. |
| the same, with IDs placed beside that peer | Its IDs take the places of the farthest witnesses. Once they push out a member who stands where the closest 8 are expected, readers stop believing denials, so the answer is `true` or `null`. In 2 of 900 trials there was no honest member that close. |
| the same, by flooding an honest witness | A witness keeps track of up to 2,048 peers. When it is full it drops none of them, and answers "I do not know" about any other. |
| make a gone peer look online | It can replay the last heartbeat for 55 seconds. After that the answer is `false` or `null`, even if every witness lies. |
| keep readers at an owner's old address | That works for 40 seconds after the move, or for as long as the reader hears no honest witness. It cannot put an address of its own into a heartbeat. |
| aim traffic at a victim | A check uses no address in a record or a heartbeat. A reader sends one small request to each of at most 22 witnesses that a lister names. |
| pass data through a witness | A witness keeps only a time, two addresses and a signature. |
| come first with records of its own | That works: its IDs really are online. A reader who finds one of them online reads no further pages. |

Anyone who knows a peer's key can watch when it is online.

## What it costs

| | Sends | Receives |
|---|---|---|
| Every peer | 16 datagrams of 200 bytes in 25 seconds: 128 B/s. Up to 30 B/s more for each IP version in which it needs bridges | nothing |
| A member, as a witness, where half of all peers are behind NATs | nothing | 260 B/s, and it keeps about 32 heartbeats |
| A check of an owner who is online, in the reader's own zone | 3 to 6 datagrams, 0.5 to 1 kB | as many |
| The same elsewhere | 14 to 24 datagrams, 2 to 3.5 kB | as many, 2.5 to 4.3 kB |
| A check of an owner who has left, elsewhere | 32 datagrams, 5 kB | as many, 6 kB |
| 20 heartbeats from a holder | about 5 datagrams, 1 kB | as many, 2 kB |

These are reckoned for honest members. The standing cost does not depend on the size of the network or on how many records a peer has.

In a large network it takes 100 kB of upload to check a full page of owners who have left, and several times that to read further pages. A node at the default upload cap then leaves some owners `null`.

Nothing can prove that an owner has left. So every reader of a very popular key asks the witnesses of such owners. When that is more than those can answer they refuse, which also gives `null`.

The journal has the measurements and the designs that lost, for [witnesses](../online.md) and for [cheap checks](../cheap-checks.md), and [protocol.md](../../docs/protocol/presence.md) the bytes.
