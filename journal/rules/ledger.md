# Publishing

These were the rules in full at 1b7f746a. [The design page](../../docs/design/ledger.md) is the one that is kept up to date.

## A publish

*Invariant: a record is called saved only if its 8 signers are among the 20 closest reachable members.*

A publish is a lookup that asks members to store the record. It is on the owner's disk before anyone sees it, and on a holder's before that holder signs. A call always goes this way, and so does all else of an owner who has no [library](libraries.md).

The publisher knows who is in the home, so it can count the closer members who did not sign. Gossip takes minutes to list a newcomer, so four of the closest members must give their own lists too, or eight while the network grows.
The promise allows 12 to be passed over. The publisher allows 11, or all 12 if one of them is silent after three tries, unless the network is growing or the home is a crowd. It always allows 8, and for that sum a member that is silent after three tries counts only by the chance that it is reachable all the same.
A silent member may only be slow, so passing over more than that takes 22 s. The publisher remembers for a minute whom it has waited out, and gives those 3 s in later publishes, each of which renews that memory. It ends once one of them answers.
A liar can name any ID that was ever minted, so a silent one counts only if the publisher lists it, most listers do, or its announcement is shown. Among 20 members or fewer, any eight receipts do.
In a crowd it must allow for the honest members whom it has not asked. If the crowd is silent and in its own list, it asks them all, up to 1,024.

Sybils need never be silent, so the fewer members answer, the likelier it is that all signers are theirs. While that chance is over 1 in 200, with Sybils taken for a third of the members, the publisher asks members further out, up to 120 in all. If they are not enough, the record is findable and not saved. It is offered again once more members answer, or the silent have lapsed.

Members who are catching up keep the record and do not sign. Where they are most of a home, the publisher waits for them, unless at least 13 members have signed and those pass the same test.

A first version reserves its place at the holders before any of them learns the key. It then waits for the least of half a patience, a round trip that seven of its polls in eight beat, and the time in which a whole home has lately answered a publish.

A receipt costs a Sybil nothing, so some signer must also hand the record back. Signers pass an update on to members who did not answer its owner.

Readers do not wait for members in an IP version that under two fifths have alone, since Sybils could pose as those. So an owner that has only such a version, while most members have only the other, sends each record on through up to three members with both.
It is saved once five of the eight closest members on the other side have signed too, and is findable until then.

All of this is one pure function, `quorum.Write.Verdict`, which also judges the [lots of a library](libraries.md#when-a-record-is-saved).

Calls under one key may overlap. Each gets a version with its own word and its own receipts, and they are signed in order, so the last one stands. A call fails as *overtaken* only if a later word has made it too late to sign its own, as when a withdrawal comes while it waits for the node's address.

## The ledger

*Invariant: under each key, each writer's last acknowledged word stands, and the owner's disk is only one more replica of it.*

Three **writers** on the owner's machine have a say under a key: the user, the IPFS router and the BitTorrent tracker. Each has one **word**, which it alone
replaces, and each word has an **edit**, which is about the time at which it was given. The user's word is an **offer** of some addresses, which is either renewed until it is replaced, or is **for once** and ends with its lifetime. A gateway's word is the **leases** of its programs, which are offers that last while a program keeps calling. The user's withdrawal is a fourth
word, and ends all that have a lower edit. The **ledger** has one row of these for each key.

A record carries every word of its row in full: its edit, its addresses as they were given, and whether it is to be renewed. So an owner that is shown a version which it has
forgotten takes each word that is later than its own, and signs again if the result is new. A restart, a restored backup and a lost disk all come to this one rule.
A word that was given since the start is later than anything forgotten, whatever the numbers say, and is put above it.

What a row needs follows from its words, its last version, the time and the node's addresses, and from nothing else.

| The last version | The row needs |
|---|---|
| says something else than the words do, or names an IP that the node has left | a new version |
| is halfway through its life, and an offer goes on | a new version |
| has not reached its holders | to be offered again, at growing intervals |

### Which version wins

*Invariant: a renewal or a move never outranks an edit of the last two weeks.*

A version's number has two parts. The upper is the latest of

- the edit of the user's word or withdrawal;
- the time of signing, less 14 days; and
- if the user offers nothing, the edit of a gateway's word, less 7 days.

The lower counts the seconds since. So an owner on an old disk can renew what it likes, even where no holder can correct it, and its versions still lose to the user's later word. The second line lets readers forget a high-water mark in the end.

Beside the user's offer, a program's word is numbered as if it had been signed one `max_lifetime` later, and at most 7 days. A renewal from an old disk therefore loses to it for as long as holders keep it, and wins once only readers remember its number.

A number never falls, although readers remember it for longer than the holders or a lost disk do. So a program's word does without the 7 days once it can outrank nothing of the user's. That is when the user offers nothing, the row is [confirmed](#old-disks), and over three fifths of a network of 8 or more answer. A version from before that is signed once more.
When a row is forgotten, its highest number stays until a program's word would rank above it, which is 7 days after the last word.
The releases of protocol 2 numbered each renewal by the clock, so the first version after one of theirs is numbered by the clock too.

### Old disks

*Invariant: a row from the disk is not signed until its holders have been asked for a later version.*

The numbers alone do not protect a word that is over 14 days old, or a program's word, and a node cannot tell a restart from the restore of a whole disk's image. So each row from the disk is **unconfirmed** until holders have answered, and no timer changes that.

| An unconfirmed row | Is confirmed by |
|---|---|
| that needs no new version yet | an [audit](#audits), usually within seconds of the start |
| whose turn comes in a lot | an audit of it and its neighbours, for which the lot waits |
| that goes alone, is a pointer, or gets a call for once | a lookup that asks its whole home, and a salted one if that is crowded |

Any forgotten word is later than the row's last version. If the new version's edit stays before that, it is enough to have asked while the link worked. Otherwise, as after 12 days off, eight members or two fifths of the home must answer, unless the network is too small to save anything.

A row in which the user has spoken since the start need not wait, since that word is the user's last. Its version may outrank one that has a program's forgotten word.
A holder does not take such a version from a lot, so a lot asks first all the same. It does so about new rows too, once one of those has fallen short since the start. From a Store it does, and then keeps the loser on disk with the winner's copy and shows it to the owner, who signs a version that has both words.
The same mends what was signed beyond a partition, since a holder that has a loser differs in the owner's audits. A loser counts towards its owner's quota, and a holder that has no room for it shows it only in that one reply.

A version that renews, replaces or ends a renewed offer is kept by its holders for the longest lifetime.

### Copied folders

*Invariant: a copy ranks nothing above the date of its last version until holders have ruled out a later word.*

A node knows when its data folder is a copy, but not whether that has been moved or is a backup. The same doubt begins on an empty disk. It is written down, and ends one `max_lifetime` after the copy has first reached its peers, when any version that it lacks has expired.

| Meanwhile | Is held back | Until |
|---|---|---|
| A program's word | It is published, and ranks no higher than the copy's last version | The row is confirmed, and all members answer, or three fifths of 8 or more |
| An offer or pointer of the user's whose last version is under 12 days old | Not at all, since its renewals stay below that date | |
| An older one | It is not renewed, and the status says so | Eight holders without doubt have answered, or every member that the copy knows of, or the user gives it again. A lot goes by the first row |

So a folder that is moved within 12 days goes on publishing with no wait, and so does any other in a network that answers.

**An offer that was ended after a backup stays ended,** even if its holders have forgotten that. Before it renews anything, a copy asks for the node's last address record. If that is later than the copy, the node has run on until then, and has renewed every offer that stood.
So if holders would still keep such a renewal, and the whole home has none, the offer is **set aside**. It stays in the ledger and in `list`, and is not published until the user gives it again or a holder shows a later version. A shared folder's is dropped, and comes back if `share` still finds the file.
The address record is up to 12 hours old and is kept for one to two days, so this works for about a day after the node has last run. [Later](../../docs/limits/backups.md#what-the-node-cannot-tell), a backup looks like a folder that was moved slowly.

### One identity on two machines

*Invariant: of two running machines with one identity, the one that was last told something under a key stands.*

Each machine would take the other's versions for forgotten ones, and put its own words back above them. But a forgotten version is dated before the node's start. So a version that the row does not account for, and that is dated within this run, is a **twin's**. A liar can only replay, and the row accounts for all that the node has signed.
An earlier run's clock may have been fast. So a node on a copy or an empty disk also demands that the version be dated over 20 minutes into its run, or after one of its own that holders have taken.

The node then lets the later word win, signs nothing more under that key, and reports the twin in its log and its status. That ends when the user or a program speaks under the key, when three quarters of the twin's version have run out without a renewal, or at a restart.

### Clocks

*Invariant: a wrong clock spoils no key.*

Edits are dated by [the time that peers agree on](clocks.md), and nothing is signed until they do. A word that is given before that is dated again, ahead of any later one. A number from the future is valid, and the next is
simply higher. A row is forgotten only when the node has itself run for as long as its last version could matter. Leases do not count the time for which the machine sleeps, since their programs' timers do not.

For the same reason a lease moves with a clock that is set, and has as long left as before. After a step back it keeps its date on disk until peers have agreed, since a restart may undo that.
A lease that has not been asked for in this run moves only if peers had agreed with the clock before the step, and the step does not merely make up for how slow that was. Otherwise its date may be right, and the clock wrong since the start.

While it has leases, a node writes down once a minute what its clock reads, and how far that is ahead of its peers' time. If the next run finds the clock less far ahead, or before that reading, it moves the leases back by as much.

A lease that is known only from a record is published at the IPs in that record. If there are none, as for an IPNS name, it is left to run out, unless the node has had to suspend any program.

### Offers for once

*Invariant: a call for once that fails leaves what stood before.*

Its version may have reached a holder, so the earlier word is said again above it, even if that offers nothing. The caller is told of the failure only once this is on disk, also when the node is stopping.
If the row is from the disk, or there is none and the node has restarted within the longest lifetime, the holders are first asked what stands.
If the disk does not take the earlier word within 2 s, the error says that the call may take effect. So it does at a stop, since readers may get the version until the node runs again.

A pointer's value is never taken back, since a reader may have seen it. So such a call first asks the holders, and signs nothing if they do not answer. If it fails after that, the new value stands, and the error says so.

A call that a crash cuts short has no answer, and takes effect if its version was signed. The disk is then the same as a backup that was made during a call that succeeded.

### Moves

*Invariant: readers who ask who is online learn of a move from one heartbeat.*

A record has the node's IPs apart from its addresses, and such a reader fills in the [heartbeat's](online.md) if those are newer. For other readers the records are signed again, in the backlog.

A lease may depend on [evidence](egress.md) that its program leaves by the node's address. It is signed only while that evidence holds for the node's present IPs.
Every record leads to its owner, so until such a lease is withdrawn and the lookups that had read it are over, the address record and the heartbeat tell of no new IP.

### Large libraries

*Invariant: packing a row changes nothing that it says or needs.*

A row that is in use takes about 1 kB. Once over 1,024 are, all that have no publish under way and no lease **rest**. A resting row keeps its label, its number and a few times, in about 60 bytes. All else is in its **class**, which it shares with the rows that are alike,
and which has one timer and one place in the backlog for them all. The signature is left out, and is made again when it is needed, since Ed25519 gives the same one each time. A row is woken when it is to change.
[The journal](../packed-rows.md) has the alternatives.

## Audits

*Invariant: every difference between the ledger and its holders is found by the same loop, whatever caused it.*

The owner divides the key space into **blocks** of half a home, and goes round those in which it has rows. It sends one holder the sums of its versions there, and asks two more for each that differs or is silent.
So the questions die out unless most holders have lost something. A range in which as many differ as agree is split, down to single rows, and each question goes to holders who are drawn anew.
Those rows are sent to up to three holders, or if they are from the disk the holders are asked for theirs. Repair does the rest. A visit ends after 32 questions, and the next goes on from there.

| Blocks with | Are visited |
|---|---|
| an update or a withdrawal, while the version before it could be live | every 10 seconds |
| rows from the disk | at once after a start. They count as saved again when three holders have been asked and most agree |
| any other row, if the owner lists their members | one block every 30 seconds. Elsewhere the next renewal checks them |

If most of an update's signers have gone, those who are left may all be Sybils, and it is offered again, at growing intervals. If most of its home was away, each of those members is asked until it answers.

A liar that always agrees wastes one visit. One that always differs costs a few more questions, and three that are asked together cost at most the mending of 32 rows.
Mending, and the questions that lead to it, take up to half of the upload cap. Other questions take at most 500 bytes a second after a burst, for the first two kinds of block and for the third, so an owner with updates in more than about 200 blocks takes over a minute to go round.

### Outages

When the share of peers who answer collapses, the owner counts the holders of all that it has signed in the last hour, with the audit's question. It stops once two fifths of a home agree, and leaves those versions alone. Sybils who are a fifth of the members make up so much of one home in 80, and of one in 4 if they are a third. If such a home loses all its honest holders, its records wait for the audits or their renewal.

| A version with fewer holders | At once | If the outage lasts |
|---|---|---|
| An update or a withdrawal | is offered again | is left to the audits |
| A new key in the owner's zone, with under three | is offered again | is counted again, and offered |
| One with three or more | is sent once to the 24 members beyond its home | is counted again, and offered |
| A new key in another zone | is not counted, since that takes a lookup | is counted, and offered |

All owners notice together. So the last column begins after a minute, is spread over four more, and ends if the peers answer again. [The journal](../recounts.md) has the rules that lost.

## The backlog

*Invariant: work that no caller waits for takes at most half of the upload cap, and none of it starves.*

It begins at most 333 publishes a second, or 900 keys in lots, since neighbouring keys share their holders, and a holder checks about 975 records a second for one source.
It takes [less while lookups need the cap](overload.md#sending-less), and is charged as it sends. Programs' calls get every other turn. Of the rest, renewals go first, the soonest to expire ahead,
but each class of work leaves one in eight of its turns to the next. After renewals come changes and withdrawals, then new keys and lapsed records by turns, and last versions that readers most likely get already.
While the backlog is held to one or two publishes at a time, a renewal that is about to lapse does not wait for other work to end.
In its last 20 s its first 4 kB wait for no other request, and under strain go outside the window. It reserves no place, and is signed on time even if the receipts for the one before are still on their way.
If at most 16 are that close to their end, each is sent as a publish, with the priority of a lookup. The version before is given up only if it lacks more than time.
If records expire in it, the status says so.

A store names its network and its peer. Another network's is refused, and a new identity takes over only the user's withdrawals and offers. One for once keeps its end. It leaves the rows of pointers as they are, for the old identity's return.
