# Looking after a community: health, members and followed lists

A club that had lost its founder served nothing for 25 minutes while `/healthz` gave 200 and the status said "Lookups work". Nothing listed the members or their releases,
`invite` printed a dead address, and after the founder's `block` 10 of 10 other nodes still returned the owner. All figures below are from two cores of a busy machine.

## Health goes by a lookup

The diagnosis went by the node's role and by how long it had heard nothing. Most reasons for a time-out are not in either: a client cannot see that its only holder is catching up.

| Option | Verdict |
|---|---|
| Add a check for each doubt | Not built. It repeats the lookup's verdict in a second place, and misses the doubts that are the holders' |
| Go by the users' recent lookups | Not built. An idle node has none, and one attacked key would make a node unhealthy. A user's time-out now only ends the reuse of a success |
| Test on a timer | Not built. Two million idle nodes that each test twice a minute make 67,000 lookups a second, which is more than the peak of the real ones |
| **Test when asked, and share the outcome** | Chosen. A key without records needs every kind of evidence, and the verdict already gives the reason |

Commands such as `get`, and the lab's polls, read the status for other things. They send `check=false`, so they neither wait for a test nor add to the traffic that is measured.
In a real club of four behind NATs, `/healthz` took 1 to 11 ms. It waits 3 s at most, and then says that lookups are not settling.

The price is that a club whose lookups of saved keys work, and whose others time out, is called unhealthy. That is also when its keeper has something to do.
A founder who is alone stays healthy, although it can look nothing up, since a container's health check must pass before anyone can be invited.

## Members are asked when they are listed

| Where the release travels | Verdict |
|---|---|
| In announcements or heartbeats | Not built. Every member would pay for it in its lists or its upkeep, all the time, and clients have no announcement |
| **In the reply to a request of its own** | Chosen. It costs 125 bytes for each member that somebody looks at, and shows who answers now |

Two things were easy to get wrong:

- A client's reply must not count as word from the members. A member that is cut off from them, with its page open, would otherwise never notice that it had been away. `TestAClientsReleaseIsNoSignOfTheMembers` holds that.
- The first version took an announcement's date for the time of last hearing. A real run showed a founder as "heard 1s ago", a minute after it had gone, since a new announcement is dated ahead. Such a date is now moved back, and in a network of up to 256 members each reply is noted.

| Input | Time |
|---|---|
| `members` in a real club of 4 | 0.1 s for the command |
| Asking a page of 1,000, simulated, at the default upload cap | 0.16 s and 125 kB. With 150 of them just dead, 1.2 s at a member and 0.7 s at a client, and every live one was heard |
| Merging 5 and 10,000 members for one page (`BenchmarkMergeSightings`) | 0.015 and 23 ms, outside the core's lock |

A network of 10,000 was not run.

## Dead addresses in links

The core keeps its public address until peers show it another, and a founder whose members have all lost it hears from none. The driver knows that the machine has given that address up, so `invite` asks it.
In the real club the link had the new address a second after the change. Behind a router that maps no port, the machine cannot see such a change, and `invite` can only warn that nobody answers.

## Followed lists

| Question | Chosen | Instead of |
|---|---|---|
| How a follower hears of a change | A lookup every 30 s | A watch, which usually takes 2 s. But among 1,000 watches one is probed only every 15 to 50 minutes, and the bound was two |
| How a moderator behind a NAT publishes | Up to 11 keys in the pointer itself, and beyond that a file behind its hash | Only files, which most moderators cannot serve. Or many pointers, which would make the network carry files |
| What a bad line does | It spoils that version | Passing over it, which could unblock someone in silence |
| Whether lists apply to the reading of lists | No | A list that names its own moderator could otherwise never be changed again |

The guess that every door goes through the node's one filter was wrong. The public tracker keeps a swarm's members for ten minutes, so it now notes whose records named them, and drops those of blocked owners every 20 s.

[follow.py](../lab/scripts/blocking/follow.py) runs ten real nodes and a follower with three shards under load, a public gateway and a public tracker. The block came about 10 s into the follower's 30.

| Owners on the list | `block --follow` | Gone from lookups, bulk lookups, watches, the tracker, the router and the gateway | Gone from the public tracker |
|---|---|---|---|
| 0, then 1 | 0.04 to 0.06 s | 20 s | 30 s |
| 9,999, then 10,000 | 0.5 to 0.7 s | 21 s | 29 s |

In both runs the owner stayed out after the follower was killed and restarted without the moderator. Nearly all of the 0.5 s is the common reader of lists, which tries each of its formats on each line.
Blocking those 9,999 at the moderator took about three minutes, since each block rewrites `blocked.txt`.
