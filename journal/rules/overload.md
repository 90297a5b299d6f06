# Overload

These were the rules in full at 1b7f746a. [The design page](../../docs/overload.md) is the one that is kept up to date.

Under overload a lookup may be slow, or time out, but it must not give a wrong answer. And once the load has gone, the network must recover by itself. This page says how a peer
sees to both. [design.md](README.md) defines the words, and [the journal](../overload.md) has the measurements.

## What a peer measures

| Signal | How | What an attacker can do to it |
|---|---|---|
| Its own **backlog** | The kernel stamps each datagram, so the peer knows how long it waited to be read. Where there are no stamps, which is everywhere but Linux, it goes by how late its timers fire. | Nothing, short of a flood that really fills the processor. |
| How many members are **alive**, and how many are **slow** | It *polls*: it pings members drawn at random, and accepts a reply up to a minute later. A member counts as gone only after 25 s without one, and while few answer, a burst of polls stops at 64 in that time. | Sybils get only their share of the polls, so no rule acts on what fewer than 40% of the polled do. |
| Whether datagrams are being **lost** | A polled member that has not answered counts as alive for 25 s after any sealed datagram from it, be that a request or a reply to something else. | Sybils have their share of the polls, however much they send. |
| Which neighbours are **overloaded** | A member with a backlog, or that hears nobody, warns its 48 closest members. One that hears nobody also warns the last 96 nearby clients that have asked it something. Otherwise it might look dead, since it may be dropping nearly all that it is sent. The backlog of a single pause is no reason. | Sybils have their share of the neighbours. They can add warnings, and cannot remove any. |
| **Queueing delay** | Just behind a burst of requests it sends an *echo*: a ping to one of 32 members that it has polled lately. The delay is how much longer that takes than the quickest ping to that member. | Sybils have their share of the 32. |

A peer is **strained** in any of four cases:

- Its own backlog has lately been over a second.
- 40% of the members take over a second to answer, and they are most of those who answer at all.
- Under 20% of its polls are answered, and 40% of them went to members that it hears all the same. That is a loss of over 55% each way.
- 40% of its neighbours say that they are overloaded, and fewer than half of its polls are answered promptly.

## Slow is not dead

Suppose that few of a key's holders answer in time. If the rest are dead, the lookup must make do with those few, since one surviving holder has to be enough. If the rest are only slow, it must not,
since those who did answer may all be Sybils. At first the two cases look alike.

To tell them apart, a lookup looks at its *controls*: the listers that it drew at random, which an attacker cannot choose. Each counts once, and a member of its own zone who has been asked the question is not asked again for that. A control counts only when the members whom it has named have had longer than it took itself. If the later controls fare much worse than the first, the first do not count.

The lookup *settles*, which is to say that it returns its answer as final, in these cases:

1. **Most have answered.** That takes a majority of the home, and of the members and controls together, in which a control counts twice. The second is waived in the first round where a third of the members have long been gone.
   Chance does not bring so many Sybils together. An attacker can, so 40% of the peer's polls must be prompt too, and 40% of the controls must have answered. That is needless if under 13 peers and at most a third of all who were asked are unheard.
2. **19 replicas have answered, and 16 new polls have fared as usual.** That is for a zone in which few listers answer.
3. **It has asked twice more, and as many controls have answered as can be expected.** That is three quarters of the share of members that the polls show to be alive, and at most half. Controls who answer a ping and nothing else are taken off that share. Where
   at most half are alive, the bar is 40 points below it, so at 40% any number will do. If the polls have just fallen, or 8 of the first 20 controls have answered late, it is the full three quarters. Under strain it is also at least 60%. It never depends on the lookup's age. Where a third of the members have long been gone, one further round will do.
4. **It has asked twice more, and more have answered than the Sybils could account for.** Behind NATs they are 27% of the members, so that takes over 45 of 100 peers drawn at random, which is four standard deviations more. It takes fewer where those are most of the network, but at least 40% among over 48 members, since a few honest answers do not show that a holder has been heard. This does not count under strain, nor if the polls have just fallen and some peers answer late.

A peer that has no list yet has no fair controls, and always needs a quorum. A lookup that lacks one draws new controls as soon as the list has come. If it cannot join, it takes itself for the whole network only when most of those who call on it answer, and have no list either. Otherwise the lookup times out, and a publish is not saved. That is also so while a quorum of the home says that it is busy, and under 10 replicas have answered. A peer never gives up on a reply that came in time and is still unread in its own socket.

A publish has one more condition. Its 8 signers must be among the 20 closest reachable members, and a silent member that is only slow is reachable. So for the first 22 s, and after that while there is any sign of slowness, at most 11 silent members may be closer to the key than the last signer. Listed members who have missed 10 requests in a row over 25 s get only one try.
Nor is a record saved while under 10 of the home have signed and the signers are outnumbered by members who are busy or catching up.
One sign of slowness is a signer's word that several of its neighbours are overloaded.
While there is such a sign, or a member of the home has said that it is busy, a lookup also does not settle for a copy from far outside the home, since nobody keeps that up to date. Nor does it while no reply at all is prompt, which is all that shows of a full uplink that drops the polls. That goes for copies that are fetched through others too, and what a member shows while it is catching up never settles a lookup.

In effect, if 45% of the members still answer after a failure, or a third in a small network, a lookup takes a second or two longer. If fewer survive, lookups time out for about half a minute, until the polls have shown that the silent are gone. From then on one
survivor is enough again. Sybils cannot prevent that by answering polls late and ignoring all else, since they are fewer than 40%.

**Where slow looks dead.** Honest peers look dead if they all become over 25 s late from one moment to the next. The reader then has no path to an honest holder, which is a [limit](../../docs/limits.md#you-can-get-an-older-version-or-none). They also look dead if they are late and drop most of what they are sent, as happens when
some machines are starved of processor time and the rest go on asking at full speed. That can give a wrong answer, which is an [open bug](../../docs/bugs.md).
Heavy loss shows only where the members talk to each other often, as in a small or busy network. In a large one it looks like their death.
And if about two fifths of the peers that a reader knows in a zone are Sybils, they can pass for the survivors of a failure in the first seconds of an overload. [The journal](../late-is-not-dead.md#what-is-left) has how often.

## Sending less

Everything that a peer asks goes through one scheduler, in `internal/dht/rpc`.

- **A window limits the bytes of requests in flight.** It starts at 20 kB, which is about one lookup. It grows while work is waiting for it and the queueing delay is under
  100 ms. While the delay is longer it is halved, down to 2.5 kB. That is the aim of LEDBAT (RFC 6817): fill a link that is idle, and give way to whatever else queues on it.
  A queue at the uplink, in the peer's own socket and in everyone else's all look the same, so the one window serves for thin links and for busy processors.
- **A longer way is told from a queue.** If the delay lasts although the window is at its least, the peer lets all its requests land and then sends three echoes. Any delay that all three still show, as behind a VPN,
  is added to the quickest pings, and the window starts afresh. Others' queues look the same, so that can add only 400 ms in ten minutes.
- **Priorities.** Lookups go before publishes, and those before upkeep. The lookups of a list, and those for a torrent that is only seeding, come after all but renewals and repair. A *job*, such as one lookup, begins only when no request of its priority is waiting to be sent, so jobs that have begun are finished first.
  Every fourth job to begin is the one that has waited longest, whatever its priority, so records are still renewed. Less urgent requests hold a job up only until 128 have left since the last job began, because strangers can cause gossip without end. A renewal that is within a minute of its expiry goes before all other background work and outside any lot, if at most 16 such wait. In its last 20 s or under strain its first 4 kB go before all else, and under strain they go outside the window. The rest of such a last-moment renewal takes its turn among the lookups, and counts as a publish at both ends.
- **A full upload cap is [divided into shares](#sharing-a-full-cap).**
- **Under the cap, each job sets bytes aside as it begins,** since it sends little at first and far more would otherwise begin than can finish. A lookup sets aside what the last few have sent, and any other job 12 KiB. What it has not sent is given back when it ends.
- **Retries repeat little.** A peer whose own list is complete asks its reference probes only for samples. A member that has shown all that it has, or has kept a record that it cannot sign for yet, is asked again only in every third round. Tries at the dead have [budgets of their own](lookup.md#asking-them).
- **A lookup asks no further listers while its home answers but is catching up.** Those members need their uplinks for that.
- **Calls are turned away at once**, as busy, if a lookup would queue for over 2 s or a publish for over 30. While the window is still doubling, that takes a call which has waited so long. A publish is also turned away if the cap needs over 30 s for those in progress. A withdrawal or a renewed offer then always goes to the backlog, and an offer for once changes nothing. The error says which. A lookup of several pages that has read the first goes on trying for the rest until its deadline.
- **Keys take turns** while lookups are being turned away. One that was looked up in the last 45 s may queue for only 1 s, so it gets the places that no other key wants.
- **Retries have a budget** of one for every ten jobs. It applies while the peer is strained, while users' calls are waiting unless most members are gone, and when most of the network has just fallen silent. Calls that only wait for the cap do not keep a lookup from its first two rounds, since it is nearer to its answer than they are. A lookup that is refused a round for others' sake ends, once it is 3 s old. Failed publishes back off with jitter, up to 5 minutes or a sixth of the record's lifetime, and start afresh when peers answer again.
- **Upkeep skips three turns in four** while the window or the upload cap is full, or the peer is strained. Under strain, records are also renewed one at a time unless that could let one expire, and a member that does not answer is not taken for gone, so its records are not copied elsewhere. Only a peer that is catching up goes by its roll call all the same, or it would serve without the keys of the dead.
- **A request that has waited 3 s to be read** is answered `busy` without being decrypted.

The window does not hold back replies to others. Nor does it hold back users' calls once fewer than 40% of the members are alive, since Sybils may then be most of those who answer echoes. No echo goes to a known liar. Only the upload cap limits those replies and calls.

`lanternway status` says when a node is overloaded, and whether by its processor, its link, its upload cap or slow peers.

## Sharing a full cap

Any kind of work can have all that the others leave. When the cap is full, these shares apply.

| Work | Share | Why |
|---|---|---|
| The peer's own calls | At least a fifth | Strangers must not shut its user out |
| Its renewals and repair | A quarter, in which they take turns | Renewals fail and are repeated until their holders have caught up |
| Its writers' rounds beyond the second | At most an eighth | They mostly wait for members who need the same uplinks to catch up |
| All its answers | Three quarters, less what its renewals and repair take | A refused request is wasted and causes retries. A call that is turned away at its own peer has cost nothing |
| Of those, to others' repair | An eighth | Readers would otherwise starve the repair that they are waiting for |
| Of those, to publishes and renewals | A sixth. Publishes get up to half if readers leave that | A reader whom the holders turn away hears only liars, while a publisher tries again |
| Of those, `busy` | At most a tenth | Whoever is not told takes the peer for dead |

A request's purpose is sealed. So a peer that has no room for readers still opens the requests that show a pass, to find those that have a share of their own.

## Sharing datagrams

A lookup's question takes 23 bytes, and about ten times as many with its headers and padding. So a reader with many lookups sends its questions for one peer together, in a [bundle](../../docs/protocol/bundles.md). Identical lookups [share all their work](busy.md#identical-lookups-share-their-work).
That happens below the lookups, which run just as they do alone. A lookup that has not had to queue shares nothing, and waits for nothing.

- **Lookups that have queued begin together,** as a *convoy* of up to 512. A convoy ends when it has filled the window or 0.4 s of the upload cap, when it has 48 requests for one peer, or when 8 lookups in a row ask none of the peers that the others do. If none is left waiting, the next begins up to 20 ms later.
- **A list is taken in the order of its keys' positions,** so that neighbours have the same holders. That helps while there are more keys than homes, which is a key for every 24 members. A shorter list costs what its lookups would one by one.
- **A single lookup does not wait for a list.** A list leaves it room under the cap, and the list's requests do not count against its window. If single lookups keep a list from beginning anything for 3 s, its lookups queue with them.
- **Lists have up to 512 lookups in progress.** The number grows while they take under 1.5 s, and falls while they take longer.
- **While 16 lookups or more are running, new ones are paced.** The pace starts at 400 a second and grows while it holds lookups back. It falls if a third of a home refuses a bundled lookup as busy, and those requests are sent once more after 250 ms.
  Liars can lower it only to 50 a second. No convoy begins while replies wait more than 15 ms to be read, so they do not overflow the socket.

A node asks for a receive buffer of 4 MiB, and Linux grants at most `net.core.rmem_max`. If Linux reports that the socket has dropped datagrams while lookups are being paced, convoys have at most 12 lookups for a minute.
Bundled requests that went unanswered are then sent once more, and further drops lower the pace.

## Recovering

A lookup waits for the silent for 2.5 times the median round trip of the last 128 polls, and routine polls take 13 minutes to replace those. So a peer also compares every reply with that median.
Once over two thirds are quicker for a while, and still are when the slower ones have had their time, it sends 96 new polls within a few seconds. An attacker decides how many replies there are, so they never count themselves, and after three such runs they can cause only one in 5 minutes.

## Joining

Many peers may join at once, as after a power cut, so joining is paced too. A newcomer can look things up at once, by asking the peers that it was given, and those lookups go before the work of joining.
It fetches its lists of members in slices, each from a different member, at up to 25 datagrams a second and within the window.

A peer that restarts has its lists on disk. If seven eighths of the members in them have not lapsed, as after a short stop, it compares them with other members' 3 times, where a newcomer does so 16 times. After a longer stop it first asks for the renewals of the members that it knows, which are a
fifth the size of whole announcements. The records on its disk are compared with its neighbours' by fingerprint, and are not fetched again.

## Seeing it

    make scenarios SCENARIOS="brownout thin-uplinks doubling third-return"   # simulated
    make peak                                                                 # real, in 11 minutes
    make surge CORES=0,1                                                      # real, in 7 minutes

`make peak` kills, pauses and cuts off up to half of 125 real nodes while lookups take much of their caps. It fails unless 96% of the lookups are right, and the promises hold again 10 s after each fault.

`make surge` holds 50 real nodes to those cores, measures how many lookups they carry, and offers up to five times as many. It fails unless they still give 70% of their peak rate of right answers,
and their p99 is back to normal within a minute of the load's end. [results.md](../results-protocol-3.md#real-nodes) has the latest figure, and `docs/figures/sweep surge` draws a run.
