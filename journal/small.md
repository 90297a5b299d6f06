# Small networks

## The problem

Followed as written, the guide to founding gave a dead network. With a public founder and members behind routers every call timed out, and the members were told that all was well. Nine homes with forwarded ports stayed clients until each
passed a flag. With 2 to 7 reachable peers `provide` failed after 4 to 24 seconds although the file could be found, and a lone founder waited 57 seconds to be told to check its bootstrap peers.

The present core had already cured the first two: a quorum is a majority of whatever home there is, and only a knock decides who serves. This page is about the rest.

## Too few holders

"Saved" means 8 receipts, and stays so. The question was when to stop trying.

| Option | Why not |
|---|---|
| Lower the quorum in a small network | It breaks the promise, and Sybils who make a network look small would get a publish acknowledged. |
| Fail at once if the estimated size is under 8 | The estimate keeps a departed member for half an hour, and the record would not even be offered. |
| **Stop when every member has been asked, and fewer than 8 are left who may sign** | Chosen. |

The rule does not ask how large the network is, only whether anyone is left to ask. A member stops counting after three silent tries, as it does for the promise. A liar who makes the network look small gets a quick "not saved", which is true.

The answer is still 503 and exit code 3, with `"findable": true`. On real processes it comes in 0.2 to 0.5 seconds. Repair carries the record to each new member, and the owner offers it again within 5 seconds of seeing 8 members that answer. A record
that is not to be renewed is not offered again, since a new version would outlive what was asked for.

## A NAT that admits whole hosts

A node tests its port by having a stranger knock. In a small network it has sent to every member, so it settles for a knock from a new port of a known host. Some NATs admit that and no stranger. Such a node served for ever, although no client could reach it.

| Option | Why not |
|---|---|
| Never serve without a stranger's knock | The last to join a network of forwarded homes has no stranger, so the eighth member would never count. |
| Leave a few members unspoken to | In a network of 10, each lookup needs them all. |
| Have a client that cannot get through complain | In a large network most such complaints would be about members who have left. |
| **Serve without proof, and watch for strangers who fail** | Chosen. |

There are two kinds of stranger. A **client** talks to members, so a helper can have one knock, and says which. If four such knocks fail, the node steps down. A **new member** announces itself to those around it, so if the node
first hears of one by gossip, that one did not get in. After stepping down it takes no acquaintance's knock for 30 minutes, and any stranger who does get in brings it back.

A liar can invent either kind. So they count only against a node that no stranger has ever reached at its address, and that has a NAT. The proof is kept on disk. In the first 5 minutes after a restart nobody counts as proof, since the NAT remembers whom the last life sent to.

Other members go on listing such a node until its announcement lapses, which takes up to 32 minutes. Where no client is around, it serves again after 30 minutes, and by then every member can reach it.

## A port that is forwarded later

A client made 8 probes every 10 minutes. It now makes one every 75 seconds, which costs the same and notices the port eight times as soon.

## The status

A role is what a node last was, and the status used to go by that alone. A client whose founder had gone still said that publishing and lookups work. Now it says *Not connected* once all its members are silent, or nobody has been heard for 30 seconds. It no longer counts
itself among the 8 if it is a client, nor offers itself as a way in.

## 10,000 files

Measured on a devnet of 50 real processes, with one node capped, by `lanternway provide -`:

| Upload cap | All saved after | Sent |
|---|---|---|
| 1,000 kB/s | 353 s | 134 MB |
| 1,500 kB/s | 240 s | 128 MB |

So the aim of 5 minutes is met at a cap of 1,500 kB/s, of which the list takes about a third. At the default of 100 kB/s it takes an hour, by the same arithmetic.

Putting several records in a Store would not get there. The bare records for 24 holders are 40 MB, which is 13 minutes at half of the default cap. Only storing on 8 holders and leaving the rest to repair would come close, and a
minute after an update most of a home would then be stale. So there is no new message.

## What trying the guides found

Every guide was followed again with real clients, a founder, and up to twelve homes behind masquerading routers. The worst faults came from code that took "not saved" for a passing failure. Among fewer than 8 members it lasts.

| What happened | Cause | Cure |
|---|---|---|
| `provide` printed no key, and two lines of error for each file | Only a saved record got a line | Each gets one, and the reason is given once |
| The tracker and the IPFS router signed every record again each 15 s, and so undid `withdraw` | A lease was retried until it was saved | It is retried when the network has 8 members |
| A torrent that was stopped and started again was missing from `list`, and its withdrawal was signed again over it | A record that is not renewed replaced what stood only once it was saved | It also does once it is called findable |
| The Go guide's program exited | It took `ErrFewHolders` for fatal | It goes on |

Two faults are left. For a minute after the only member returns, a client's status can alternate between *Connected* and *Not connected*, as the polls that it sent during the absence run out one by one. The cure is to
disregard the silence of a poll once its member has answered a later request. And a restart makes the node forget its leases, so their records stay unsaved until the client announces again, which takes Kubo up to 22 hours.
