# Leads since 664b5929

These are suspicions that nobody has followed to the end. [leads.md](leads.md) has earlier ones. The scripts that are named here are in `journal/bugs/scripts` at 4460e890.

## From a model that tested the clients

Seen, with no script:
- V4 has another trigger. For some seconds after its start, Kubo searches for a UPnP router with a socket on each interface. A name that is published then is withheld as "bound to docker0", until the next publish. With `Swarm.DisableNatPortMap` it is not.
- Transmission 3.00 with uTP on did not fetch from an aria2 seeder in four minutes, and in the runs that counted packets never tried TCP. guides/bittorrent says that it waits half a minute. It also stalls with a mock tracker, so the fault is the client's and only the guide is wrong.
- When a node that had just started lost IPv6, its programs stayed `checking` for 30 s, and a new announce took 50 s to be found (3 of 3). The budget for polls may have been spent.

From the code only:
- A node that runs as a service should also publish the IPNS names of a Kubo that listens only on loopback, if another program of that user has a port open.
- For such a node, `Caller.Listening` may take another program's listener for that of a qBittorrent whose router has mapped another port.
- A libp2p host in a VPN should give away the home's IPv6 address as Kubo does, even with `Config.Interface`.
- A Kubo on another machine of the LAN that names only IPv6 addresses gets no IPv4 one, since `behindNAT` needs a local caller. Its unique local addresses become the node's own IPv6 address.
- A torrent that has the tracker both with and without `?unread=1` should be published and withdrawn by turns.
- `Names.Add` does not sync the folder when it first makes `ipns.jsonl`, and a damaged line there is passed over in silence. Either could let a name go back.

Tried, with nothing found:
- `load.py` ran for 13 minutes with 14 members that were killed, paused and cut off. It had 349 acknowledged writes of pointers, names and announces, and about 8,400 reads by nodes and a light client.
- A light client read 56,000 records, and 3,000 of them again after a restart. Beside a founder without a store it timed out, as it should.
- `libp2prouter` was tried with three kinds of key, a move, 60 calls at once, a list of 400 and a node that closes.
- `/v1/batch` withdraws both keys of a hybrid's link, and a home's IPv6 address may change while the only member with IPv6 is off.

Not tried: added delay (this kernel has no netem), rtorrent, relays, introductions between two homes in IPv6, and the real systemd service and Docker, for which another user and namespaces stood in.

## From a model that tested the fixes to disks

All are read from the code at 540e75fd.

- `move` in `storage/clean.go` gives up at the first key that it cannot read, and begins there again at the next sweep. So one bad sector should keep every later file of `held` from being freed until its keys expire, and the store may become overgrown.
- A bad sector in `marks` stops all of a node's writes at the next fold, where 664b5929 carried on. The journal names that cost, but A13 and H5 still stand.
- A read's 8 s begin only when a worker takes it (`driver/reads.go`). Once all workers are stuck, the reads behind them never time out.
- The status follows only the last read that failed. When that one succeeds, it shows a sound disk although another key may still be unreadable.
- A salvage of a file in `held` that is cut short leaves the `.damaged` file. Once the sound file has been freed, a later start salvages the old one again. Nothing deletes `.salvaged` files.
- A member keeps the standing "whole" after a salvage, or after losing only some files of `held`. If the others are off, it speaks for keys that it no longer has.
- `rooted` calls `noteLost` before it decides that the peer is rooted. In a community of under 8 with a lapsed member, a newcomer whose first round finds no rooted neighbour may so stay lost for good.
- In soak-166, clients behind NATs with one live member left had not been told of an honest newcomer 40 s after it started.
- Not run: `make nat-matrix` and real downloads for Y7, whose fix was only read, faults of the file of names, reads that hang, and real power cuts.

**Tried, with nothing found**

- `load.py` had 664b5929 write ten folders with `held`, and killed it. All records were there after the upgrade. Two runs made 6,437 updates and as many lookups while disks went away or filled up, and nodes were killed, paused or cut off. No answer was wrong. In the one run whose last check worked, the two faulted members had all 4,814 versions that they had signed for, or newer ones. A third run hung in the script, which waited for a killed node before it gave the disk back.
- A member that was restored without `held` while all others were off stayed `catching-up`, and denied nothing in 100 s.
- Two or three bootstrap peers that came back with only their identities denied no saved key in 230 s, to themselves or to old or new clients.
- The advice for an unreadable file of `held` works: the member had all its records 15 s later.

## From a model that tested the fixes to gateways

From the code only:
- A PPP VPN over a PPP line should publish the home when it drops, if any other link has a gateway, since both links are then `onCarriedLink`.
- A machine with a PPP line and IPv6 on another link should be `half-covered`, although it has no VPN.
- In a whole-machine VPN, Kubo may name the home's IPv4 address from UPnP. `machinesIn` replaces only the machine's own addresses, so that one would be published.
- With two Kubos of one user beside a service node, a name from `ipfs key gen` is judged as the withheld Kubo's, so the open one's should be withdrawn.
- A confirmed program that takes a new peer ID at each start must now be confirmed at each start.
- A confirmation of 664b5929 for a Kubo that has no source at the upgrade is not carried to its peer ID.
- Any routing rule by port, such as one that keeps SSH outside the VPN, withholds every unbound program, even for a node that is root.
- If a client first announced from an address that is not known to answer, such as another machine's, a fifth client may still push it out, since `dropOneOf` drops any lease that is not confirmed.
- `CatchUp` asks only the Kubo that was attached last, and only once, so another Kubo's lapsed records wait for its next round.
- A withheld IPNS publish skips the lookup for a rival, so an older value can take a lease and be published later.

Seen and not traced:
- `service-node-publishes-hidden-name` did not show in one run in which the hidden Kubo had provided to 664b5929 before the upgrade, although `Peers` is then empty.

Tried, with nothing found:
- `load.py` ran with four seeds for 270 s each, while the VPN came and went, the node was killed and paused, and members were killed and cut off. It had about 6,200 calls and 14,300 reads. No read had the home's address, and the last acknowledged word stood for 804 keys and 40 names. Its checker was not shown to be able to fail.
- Under a lasting `marked` doubt, stops and the user's own offers still take effect.
- An offer for once that is made just after a move is saved with the old address, and follows by itself.

Not tried: `libp2prouter`, the limit on connections, a library's stops, relays, and `attach` for Transmission. Veth links stood in for PPP and WireGuard, and another user for Debian's service.

## From a model that tested the fixes to owners

**Seen, and not cut down**
- Among 12 healthy members, a node that set 500 pointers, 16 at a time, got a 503 that said "only 7 answered" and "findable". That was 664b5929 on a busy processor. Both builds did the same among 9 members.
- After a restore or a lost disk, and the same list provided again, 1 to 3 of 900 saved announces were missing from single lookups, and then came back. A key that goes alone shows the version without the tracker's word until the owner has signed again.
- With 3 of 5 members off, a library of 200 keys with a lifetime of 60 s had up to 30% of them expired for a while at 664b5929, and 10% since. The processor was busy.
- Beside 200 IDs that refuse to sign, records with a lifetime of 60 s lapsed whether or not their owners had restarted. The processor was full, so this does not show whether `askHome` makes it worse. It asks no salted home.

**Read from the code**
- `nextSeq` numbers the first version after a plain one by the clock. A backup from protocol 2 that is restored in a partition with one out-of-date member should therefore undo a later update by a mere renewal.
- A backup that is over 14 days old should do the same in that partition, since one holder's answer confirms a row.
- A restored backup that lacks a library's keys should stall as in `list-after-lost-disk-stalls`.
- If the later of two overlapping calls for once fails over 2 s before the earlier one ends, `tellWhenUndone` blames a sound disk.
- A list for once that stays at `Held` in a community of under 8 members never begins its lifetime. It is published anew when the eighth comes, however much later.
- `Row.say` raises `Top` to the node's own mark. On a lost disk, an announce after a lookup of the key then outranks the user's forgotten offer, and only the holders' table of displaced versions mends that.

**Not tried:** bursts for X3, wrong clocks, disk faults, several zones, IPv6, Kubo as a writer, and folders of protocol 2.

## From a model that tested the fixes to readers

These are from reading, unless they say otherwise.

- `copiesOf` in `ipns.go` drops `ErrUnsure` once it has any copy. If that copy is below the reader's mark, `FindIPNS` says "not found" from a partial reading. A name that has moved between nodes, with its holders paused, should show it.
- A partition of 11 against 9 should make the larger side deny what the smaller has saved meanwhile. Both checkers excuse that, and B27 does not.
- The tracker takes every partial page for one that was broken off, and a torrent without seeders now gives an error for half an hour after most members have left. I did not try how real clients back off.
- A founder that is killed between writing its identity and its first write to the store is `Bare` at its next start, and so is in doubt until it has 8 members.
- Founders who name each other with `--bootstrap` should all be blind until the last of them has started.
- A node that is `Blind` passes on its given peers in links, and with `--host` itself too, so its invitees should be blind as well.
- This was seen once: a founder whose default route is in an IPv4 VPN showed the machine's global IPv6 address among its own, though it had no default route for IPv6. The same set-up failed at 664b5929, probably for that reason.
- `evening.py` is a probe that compares kinds of call after a mass departure. `long.py` walked keys with up to 45 owners and long records, under 3% loss and paused homes. 160 walks were whole, 102 ended in errors, and none was short, stale or doubled.
- `host-filter-serves-again.py` is a probe that found no flapping in 13 minutes. Behind a NAT that filters by host, a node served for 5 minutes before it stepped down, and for 5 to 10 at 664b5929.
- I did not try liars, several zones, caches, thin uplinks with long queues (the window's change for X1), or the budget for the long gone under a low cap (X2).

## From a model that tested the fixes to watches

Seen, with no script:
- A torn line of JSON still ends the list if a blank line follows it, or if the lines are arrays. The error says so, and 664b5929 does the same.
- A `private` flag on the object around `torrents`, or inside an `info` object, is not heeded, so those torrents are published, as at 664b5929.
- A cell that says `null` or `None` under the heading `private` now makes a torrent private.
- A JSON list with a heading among its keys, such as `["hash", KEY]`, or with `"checksum": "sha256"` in a row, now loses all that follows. At 664b5929 only that word was reported.

Read from the code or the documents:
- watching.md now says that each of 1,000 watches is probed every 15 to 50 minutes, where it said 35. limits.md still promises half an hour (J4).
- `find` of a private torrent's file, or of a folder that has one, now exits with 2. That is on purpose, but it worked at 664b5929 (A14).
- One name with half of a surrogate pair, as Python writes for a file name that is not UTF-8, now fails a whole call of `/v1/names`.
- The page sends names before keys. Another caller's names may cause a trim in between, which drops the names of keys that are not yet published. A share that then fails has also renamed what was there.
- The page ignores every second quick click on any of its buttons, so quick paging through the library may skip presses.
- `Client.refresh` asks again only if some of a line's records are left. If all have expired, it says "timed out" without asking.
- The loop in `watch.follow` for pages that are cut short has no budget. A key beside a new crowd may set it off too, as in idle-watches-cost-more.

Tried, and sound:
- In `load.py`, 48 rounds of changes with cuts, pauses and kills left no watch wrong for over 40 s. It has keys with up to 27 owners, limits, blocked owners and hybrids. The watches' cursors and the bulk lookups were right throughout.
- A key that a client has announced, and that is then shared on the page in Chromium, stays published after the client stops.

Not tried: liars against the new probes, watches of keys that caches serve, watches on light clients and of pointers, slow readers of bulk lookups, and the page's withdrawals. The changes to URLs and to the reader of torrent files were only read.

## From a model that checked histories

`world.py` gives each node a namespace with IPv4, IPv6 or both, and can move it, suspend it and step its own clock. `load2.py` adds those faults to `checked/load.py`, with all of its rules.
Its change to `wrong_address`, which allows for moves and IPv6, was written after the last run and has not been run. Nor is `false_saved` aware of IP versions.
`caches-among-liars.py` and `hot-key-fails-among-liars.py` are probes, and not finds. The gang panics if it is told to be honest again after it has lied.

**Seen on real processes**

- **A hot key may fail among 20% mixed liars once some owners have lifetimes of 40 s and others have withdrawn.** In three runs, 4%, 86% and 98.8% of its lookups succeeded within 5 s. In the last two, quiet keys had over 99%, but the processors were only 14% and 20% idle. Without such owners all succeeded, in a run of 30 s. Overload is not ruled out, and the control was not run. Try `hot-key-fails-among-liars.py --seconds=100` on more cores.
- When 12 of 33 nodes went to sleep, a running owner let two renewed records of 90 s lapse. During their sleep 76 of 901 publishes took over 5 s, with a p99 of 24 s. It is probably known bugs 1 and 27, but it took no late packets.
- Nodes that had just woken from 34 minutes of sleep refused nearly all lookups of their first second with 503.
- A member with both IP versions whose addresses changed soon after its start was listed at its old IPv4 address, or not at all, a minute later. Each version takes an announcement, and only two fit in an epoch. It had mended five minutes later, and four such movers among 8 members did not stop saving.
- Where half of 136 members had only IPv4 and half only IPv6, with one bridge, a library was saved at under 10 keys a second, against the 50 of G2. The processors were busy. Lots count members whom their delegates cannot reach.
- With only 4 members in its IP version, an owner's PUTs gave 503 without `findable`, although all readers found the records. B5 and C2 want it set. A call for once was not tried there.
- One record broke `false_saved` by one place, 2 s after 15 members had changed IP versions. The checker probably counted members whom the owner could not reach.

**Read from the code**

- `Across` asks only the four closest members of the other version, even if they are dead, and a silent bridge does not make the lookup unsure. A try among 136 members did not show a miss, perhaps because the bridge still held everything.
- Readers without a list of the key's zone never ask across. Where both versions have a quorum and no bridge is near, they should say not-found.
- Three liars with both versions should take the places of a home's honest bridges, since `span` counts only the closest three.
- A heartbeat that is signed just after a clock has stepped under a minute ahead may hide a later move for that long.

**What held, and what was not tried**

Caches gave no stale or missing owner in 19,500 lookups among replaying, withholding and mixed liars, of which about 3,850 failed as above. Sampled keys of a library that went through delegates were right in all four rounds.
A sleep of 34 minutes, changes of address, and clocks that stepped and came back caused no stale, forged or rolled-back answer.
Several zones, IDs placed in a group of caches, liars with IPv6, NAT64, and the gateways' leases under a stepping clock were not tried.

## From a model that tested the operator's tools

**Seen on real processes**
- When 15 of 30 members had upgraded, the bootstrap nodes among them, their status was a bare `serving` after 90 s, and both halves gave 404 and old versions for what the other had saved. With 3 of 12 the note `version` does come. Nodes that say `other-version` still answer 404, with `/healthz` at 200. This is known bug 10.
- Members without a raise were not told of it in five minutes, when 15 or 16 of 29 had it.
- `network raise /etc/lanternway/network.toml` under a umask of 077 leaves the file readable by root alone, so the service should then fail to start. Its advice to run `lanternway node --network FILE` is wrong for the service.
- A member that serves too early fills at about half the rate of those that are still catching up.
- After 44 minutes of renewals, `held` had 66 MiB for about 18 MB of live records, and the guide says "up to twice as much". The code allows two more segments and the spare. An owner of 19,000 long records had a `store` of about 100 MB.

**Only read**
- A founder whose mint on a new machine is interrupted, and who then copies in `identity.toml`, has the light client's entry `whose` in its store. It is then not `Bare`, and lacks the wait of B28.
- If `network.toml` in the data folder is unreadable or damaged, and an older link is given, a raise is dropped without a word (`membership.go`).
- A default config file in a folder that the user cannot enter, or behind a dangling link, is ignored in silence, and `interface` with it (`exists` in `config.go`).
- A file in `held` that belongs to root stops the start without the advice on `chown`.
- One start without `identity.toml` erases the rows of all pointers, even if the file is then put back.
- A line of `--receipts` that a full disk has torn is joined to the next one.

**Tried, and nothing found**
- Twelve nodes ran as `nobody` for 44 minutes, with 19,000 renewed records, aborted watches, announces, and 42 kills, stops, pauses and cuts. A checker found no wrong answer or rollback in 18,000 answers. Memory rose by 1 to 3 MiB, and descriptors only with the files in `held`.
- Three holders on ext4 had 13 power cuts each, by shutting the file system down without a flush, 12 of them during writes to `held`. No record that was called saved was missing or older. That does not test a disk's own cache.
- Upgrades of 30 members in two halves, from 4aabb97 and 29c9538, were right 62 s after the last had upgraded. So was a library of 3,200 keys from 3bba735 and 29c9538, with unsent updates, through a kill, wiped holders and a move.
- The package ran under systemd 252 in a throw-away root, with the guide's backup, its restore on the same and on a new machine, and a raise.
- The loss of each sector of a small store in turn, a `max_lifetime` of 90 s and of a year, and a new identity over 1,300 offers gave no wrong answer.

**Not tried:** the package's own restart at an upgrade, which a `policy-rc.d` refused, and its purge. Nor were a full disk during an upgrade, an upgrade with over 50,000 marks, and nodes that run through the date of a raise with the usual notice.

## From a model that tested the later fixes to the core

**From the load**

The run was `checked/load.py --seed=771903 --liars=20 --faults=kill,owners,cut,old,all`. Other scripts shared its six cores, and it was not repeated or run at 664b5929. The checker found three rules broken.

- **A running owner let a renewed record of 30 s lapse for about 9 s** (`lapsed`, one event counted twice). The owner had a library, and had restarted 43 s before the PUT, soon after all nodes had. The next version that was saved was signed 38 s after the first. The run's closing bulk lookups fell in that time. A renewal in a lot waits for its neighbours' checks, which 540e75fd made more frequent, and lots are never `Lapsing`. A probe without liars showed no lapse in either build.
- During the partition, 17 answers that said they were whole lacked a saved record (`missing_in_partition`). The four that were read came from the larger side. It is probably what is left of Q2.
- The one case of `forgot` is probably the checker's fault. The version was issued at 459 s, the signer's disk was restored at 475 s, and the publish ended at 482 s. The checker takes a receipt to be at most 5 s old.
- The advisory rules also counted 12 running owners who were called offline, and 24 stale answers, during outages.

**Seen once**

- A restarted node refused 31 of 200 simultaneous PUTs for once as busy, and took 45 s. 664b5929 saved all in 29 s. The extra lookup may be the cause, or the fix for X3.
- Where only the founder could be reached, a stopped owner was still unknown after 70 s, and offline after 85 s. A second run did not show that.

**Read from the code**

- `Carry` and `ExcuseOneRound` put off a lease as a sleep does. Beside a longer offer for once, nothing should be signed again, so readers should lose the program early.
- An earlier call that fails at once for a disk error, a refused clock or `ErrAlone` should orphan an entry as in `overlapped-offer-cannot-be-withdrawn`.
- `inquiry.weigh` confirms a row on no answers in a network of under 8. A backup that is over 14 days old should then take a pointer back by a mere renewal.
- With 4 of 10 members on, a restarted member's call for once should be refused where it used to be findable, since `weigh` leaves out the node itself.
- `mayRestOnLiars` counts `TooFar`, `BadWork` and `BadClock` as busy or catching up. Eight or nine survivors in a network of hundreds may be outnumbered by those who are too far.
- `Publisher.refused` is never cleared, so one outage has every new row checked for 48 hours. Among 12 members that cost no speed. Other zones were not tried.
- `Peer.Visited` stays true once it is set, so a founder that moves without a restart should still invite to its old address.

**Not tried**

The fixes for IPv6 bridges, raises, links and districts were only read.

## From a model that tested the later fixes to gateways

From the code only:
- `isApart` needs a listener in a tunnel for every sighting of a name, and sightings are never forgotten. Once a hidden client has had two ports, no new namesake should ever be told apart from it.
- A PPP VPN that is first seen while its carrier has no gateway, as when the node starts during a gap in Wi-Fi, stays a plain line in `firstLooks`. Its drop should then publish the home.
- A round that `TendAddresses` forces should bring back a CID that the user has withdrawn and Kubo still pins, up to 22 hours earlier than Kubo would.
- A Kubo that is not attached gets no forced round, so its files should stay `half-covered` for up to 22 hours after a VPN comes up. So should keys that are in no round.
- `HasGone` is true of a live script that listens nowhere, and of a peer whose entry `noteLast` has deleted because another has the same sockets. A ninth program may push those out.
- If a hidden Kubo has imported a key that the attached, open one also has, a service node should judge its name as the open one's.
- While a node's own record times out, `locate` passes on what strangers say of its ID. The journal states this cost.

Tried, with nothing found:
- An upgrade with an open aria2 beside one that is bound to a VPN keeps the open one published.

Not tried: the changes of 43f1c4af, 00ea036c and `attach kubo --undo`, which I only read. Veth links stood in for PPP and tunnels, and a second address that the route prefers for a temporary one.

## From a model that tested the later fixes to watches

Seen once, with no script of their own:
- A magnet link with a name, followed by a space and its own hash, is now refused with exit code 2. 664b5929 published it, and it is not ambiguous.
- `{"hash":A,"result":["ok"]}` now exits with 2, and `{"hash":A,"result":{"hash":B}}` also publishes B. 664b5929 published only A, with exit code 0.
- In the three lines `film;A`, `;B` and `other;C`, B is now published, where 664b5929 took it for a comment. The new inputs.md says so, but it changes what an old list means.
- After four keys in a bad sector had been updated, `/healthz` still gave 503 and `/v1/held` still ended after 4,000 of 17,000 records. A fifth record probably lay partly in the sector.

Read from the code, and not run:
- `Server.replace` in storage/unread.go skips the checks for room and for a displaced version. A holder whose disk is only away may so take a restored owner's lot over a word that the owner has forgotten.
- Once a watch has spent its free lookup for the verdict "unknown", a later cut-off may be reported only at a poll, which can take hours on a node with many watches.
- `quorumUnheard` counts only listed members. A quorum with members that joined during the absence, or that have lapsed, should leave the returned members saying "not found".
- A salvage now reads every page of `marks`, so a bad sector there should fail it until that file is deleted.
- A JSON list within an object is now kept in memory until that object ends.

Tried, with nothing found:
- Members that had been away went on answering 504 after a pause, a restart or a wipe of one of them, after a newcomer joined, when they started one by one, and when they had slept and not stopped.
- Two newcomers copied all but 5 records from a last signer with a bad sector within 40 s, and served.

Not tried: liars, the new floor of a salvage, a disk that is away during renewals, and a general load with faults and a checker.

## From the work on owners

- A restore over 48 h after the last version brings the old word back, since no holder may keep it longer.
- Three out-of-date or lying holders can confirm a provider's row, so a month-old backup in a partition with three such members may lift its offer. In a network of under eight members, one that is restored while the others are off may too, pointers included (read from the code).
- Expiry still goes by the owner's own clock, so a clock that is slower than a lifetime hides its records while it is wrong.
- A brief renewed offer lasts as long as a lease in its record once the node is off.
- An owner cannot save all keys if under about a tenth of the members have its IP version (read from the code).
- `TestKilledNodeKeepsAllThatItConfirmed` failed once on a busy machine: a newcomer's first publish said "only 5 answered" and "findable" among 9 members. It then passed 12 of 12 on both builds. A tester saw the like at 664b5929. Not traced.
- `TestMembersWhoAllHaveMuchToCatchUpOnDoNotWaitForEachOther` failed on main of 12:38 (1 old, 1 denied), and passed from 12:48. Not traced.
- Not tried: `provide`'s false progress without an address, a waiting list for once in a backup, frames lost at a salvage, an unremovable `leases.jsonl`, and Kubo as a writer.

## From the work on disks

- gateway/meet drops a wish for good if the program's verdict takes over 5 s. That is what made Y7 last until the client's next announce.
- A reader that was blocked from the one holder got 404 for 4 of 8 saved keys from a lagging home, once, on real processes. The likely cause is mended, but it never repeated.
- Emptied bootstrap peers that the network file does not name may take themselves for the whole network if no old client gives them a list.
- Without `marks`, a withdrawal takes its floor's number, which a liar can have set to the highest. That would hide the owner's next edit.
- A rename whose folder sync has failed is synced again at the next start, but not made again.
- Of holding/LEADS.md, these are mended: empty pulls, the salvaged floor, a failed read of `marks`, and the kill in `rewrite`. Untried: catching up after the disk takes writes again, tiers of over 256 KiB, the memory of declined keys, a damaged update in `held`, reading `held` back, cleaning on a low disk, and a founder restored without `held`.
- fix-disks/LEADS.md has seven more on these fixes, all untried.

## From the work on readers

- heardOut has no timers now, but still has its several branches. publish/departed.go remains for members that a peer does not list.
- A lying relay's answer resets a dead member's ration (routing.Fetched). In 1090085 relayed requests are still a third of readers' requests.
- lab's storm rule counts the new time-outs of absent keys as failed calls, so soak-11523 is near its bound.
- soak-11489 once lost a saved record because a failed update for once was followed by a withdrawal.
- TestAnAttackIsToldOf takes 55 s alone, before and after my work, and failed once at a load of 130. TestTheWorstInputsTakeLittleMemoryAndTime failed in the same run (136 MiB).

## From the work on gateways

Of gateways/LEADS.md, these are changed and tested: the 409 after the lease, `marked` after a later VPN, `--undo` of another Kubo, and IPsec (with its routes only, no real IPsec). These are changed without a test of their own: a provide during a fetch, `ExcuseOneRound` for hosts, `before-upgrade`, qBittorrent beside `--interface`, and a stale `At` in a full tracker.
Untried: a host's content records after a change of port, `Bootstrap` on loopback, a blocked owner among relays, and `FindIPNS`'s later pages.

New, all read from the code:
- A BitTorrent client in a container inherits the confirmation of another of that name which had its IP.
- A libp2p host with `Config.Interface` on a machine that is not wholly in the VPN may publish a public address of the home's that it names.
- A plain program needs `confirm` if a namesake of the same user has been in a VPN, and is not running there at its first call.
- A DSL line passes for a VPN if another link has a gateway when the node starts or the line is dialled.
- A service node publishes a name for a Kubo behind a forwarder that has never provided, if its user has any unbound port (as 664b5929 did).
- A Kubo whose user chose a strategy with every block keeps a new file waiting behind the last one's blocks.

The ten leads in fix-gateways/LEADS.md are untried. Two could leak: a PPP VPN over a PPP line beside another link with a gateway, and a home's IPv4 address that Kubo has from UPnP while the whole machine is in a VPN.

# Added after 13:05 (8103a86c, ff5afbdd, 33b330dc)

CI's failure of TestClients/boxo was a stale `.tools/boxo.test`. CI's copy had the checksum of  built at 11:25, and a fresh date from being copied. It passes once rebuilt.
All are read from the code. refix-gateways/LEADS.md has seven more, untried.
- A libp2p host with `Config.Interface` may publish the home's address. It has no test, since the embedded router reads the real machine and not the fake one.
- A call without a link, outside a VPN, reuses the last lease's stable IPv6 address under a source without `ShowsMachine`, so that lease may follow the node into a VPN.
- An IPFS program that changes both its peer ID and its port is published at home if another program has taken its port in the VPN.
- The round for entering a VPN is asked for once. It can be missed if Kubo is off then, or the node restarts within those 30 s.

## From the work on watches

- `TestAnAttackIsToldOf` (api) failed once in about six runs ("still waiting until a publish tells of the attack"). The package takes 90 to 220 s with it and 20 to 30 s without. In one run, `storage.align` allocated 7 GB. Not looked into.
- Worst inputs were tried on six routes of the API and on lists, but not on the tracker's or the IPFS routes. The new length checks in `ipfs/names.go` have no test, and addresses in an IPFS provide are bounded only by its 256 KiB.
- These have no test: the hybrid's cursor going back and the page's going back from an empty last page.
- The page forgets its unsaved withdrawals at a reload. With no address, it leaves alone a key that only an attached client keeps published.
- A table's row whose first cell begins with `#` is a comment, as documented. Entries within one JSON object are held until it ends. The text of `transmission-show` does not mark a torrent as private.
- `withdraw FOLDER` still signs withdrawals for ordinary files that the node does not know, since after a lost disk it must.
- The rest of fix-watches/LEADS.md is untried.
- The rest of calling/LEADS.md is untried.

## From the work on newcomers and the lab

- `checked/late-peers-shown-offline` passed after its fix, and then showed 6 of 2,596 running owners as offline at f73379c6, all at newcomers.
- A node whose only `--bootstrap` peer is a newcomer in doubt trusts it, announces itself, and so adds to that one's count.
- A light client has no doubt at all if its link's count is under 16, or it has none.
- The simulator's links name no maker and no founder, so it never shows how a voucher ends a doubt.
- The lab's attackers do not play the tricks of Q1, Q5, Q6 and S2.
- The rule `denied` knows of copies beyond the signers' only in the simulator, and only for a key with one owner. `make audit` has not been run with it.
- `faults/morning-doubts-absent-keys` failed once at 0dc19493 on a loaded machine, with 160 of 1,825 absent keys timing out until about 75 s. It then passed three runs of three, as 664b5929 did beside it. The cause was not traced.
