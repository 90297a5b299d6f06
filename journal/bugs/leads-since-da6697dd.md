# Leads since da6697dd

These are suspicions that nobody has followed to the end. [leads-since-664b5929.md](leads-since-664b5929.md) has earlier ones. The scripts that are named here are in the folders of `journal/bugs/scripts` at 4460e890 whose names end in `-2`.

## From a model that tested the clients

**Seen, with no script**
- qBittorrent 4.5's `torrents/info` does not mark private torrents. Piped into `find -`, its private torrent was looked up (2 of 2), and `provide -` reads lists in the same way. inputs.md now names that list without a warning. Transmission's list was rightly refused.
- A row without a key whose name is `Keys` is taken for new headings. The sound rows after it are then refused, as at 664b5929.
- `{"hash":[A,B],"private":[false,true]}` publishes both. So does a Markdown table with bold headings.
- With 6 of 9 members off for over four minutes, `pointer set --findable` exited with 3, although another member then read the value. `withdraw --findable` exited with 3 too. 664b5929 was not compared.
- In that state, `ipfs routing findpeer` took 9 s, a first `ipfs name publish` 19 s, and `find` of a hybrid without providers 17 s.

**From the code only**
- `runsBeside` takes any listener at an open client's port for that client. If another program has the port when the client moves into a VPN, the client should be published once it is back at that port.
- A hidden client that restarts unbound at the port of an open namesake has the same source, and should be published.
- A relay's address is left out of `endpoints`, so a relay at the home's address should be published inside a VPN.
- After the provider changes the home's address, a Kubo that still names the old one should keep it in its records until its next round.
- `find --wait --network` holds the light client's folder, so other light commands should fail after a minute.

**Tried, with nothing found**
- `load.py` ran with 12, 16 and 26 nodes, two of them behind NATs, under kills, pauses and cuts. It had 670 acknowledged writes of pointers, offers and IPNS names, about 9,100 settled reads by nodes, 1,766 by a light client, and about 2,000 lines of watches. Nothing was stale or went back. The first run's three alarms were the checker's own, about a watcher that had been killed, and that is mended. With `--deaf` the checker fails, as it should.
- In those runs, the plain answers for providers, pointers, the status, the library and the published and held records all fitted `/openapi.json`. The other routes and the lines of streams were not held against it.
- `hot-watches.py` had 35 watchers among 215 members, of a pointer read 200 times a second and of a key with 13 owners read 90 times a second. All saw each of nine changes within 53 s, and a light client then agreed. The use of caches was not confirmed directly.
- A light client's `find --wait` outlasted a cut of 50 s. Pointers kept odd values and labels.
- Attached qBittorrent and Transmission went twice through a VPN, its drop and a confirmation, also with a kill of the node and an upgrade from 664b5929. The records were right at each stage, and the private torrent was not published.
- `attach kubo` and `--undo` were run in ten orders. They restored all settings of this release, but for an empty list of relays in place of none.
- `go doc` shows no declaration of the main package that has been removed or changed since 664b5929.

**Not tried:** liars, relays, rtorrent, a BitTorrent download, a node under its own user, and `libp2prouter` in a VPN. Veth links stood in for tunnels.

## From a model that tested the fixes to disks

**Seen, but not traced**

- One or two liars who play `owe` can keep all keys without records timing out after nine members restart. Run `restart-revives-settled-debt.py --control --liars=1`, and read its lines, since its exit code judges only saved keys. That showed in 2 of 3 runs at cb04b00e, for all of the 147 and 193 s watched. It did not in one run at da6697dd, or in one without liars. `restoreDebts` gives every saved source `offered` and `mayOweAnywhere`, and a liar can say that it has forgotten.

**Read from the code**

- `noteMended` believes any source that has given one record and says that it lacks nothing, within a radius that it names itself. So one liar may end the doubt about all keys while the good holder is paused.
- `passedOn` counts honest owners' edits against any awaited source. A liar that lists one version and falls silent may so hide their unchanged records once a restart has cleared `mended`.
- A liar with 512 owners' keys can fill `corrections`, and so keep an honest owner out of the edits that are passed on. That bounds the memory, and no unbounded growth was seen.
- `source.absent` is not on disk, so each restart gives a listed source that stays silent 32 minutes anew.
- A disk that fails and recovers again and again calls `FallBehind` each time, which clears `mended` too.
- `missed` compares with the member's own clock, so a slow clock at its return may keep it from noting any missed edit.
- `keepsModes` tests the folder, and not the place that a linked `identity.toml` lies in.
- The harness's `faults/check.py` takes a record for withdrawn only if its flags are 1. Withdrawals in this run had 3, so it called all 137 of them `bad_receipts`. All their receipts verify.

**Not run**

The fixes for bad sectors, queued reads, the folder's lock and file modes were only read. No run had a store large enough for `held`, or timed a join beside a liar on real nodes.

**Tried, with nothing found**

- `handover.py` gave no wrong answer, in one run each, when the holder was stopped in good order, or restarted and then paused, when the members slept, when four newcomers joined, when one member came late, or beside one liar who plays `owe`. Nor did it with disks of two ages where every key had both updates.
- Twelve members with no provider records said "not found" at once after eleven of them restarted.
- `faults/load.py --seed=41 --nodes=26 --faults=old,empty,pause,all --calm=65 --rate=30` made 11,593 reads and 1,514 writes beside six liars. With that flag read rightly, its checker found no broken promise. On the healed network 17 of 1,887 pages failed or took over 5 s.

## From a model that tested the fixes to gateways

Everything was run on a build of 94e1e2f9. Veths stood in for tunnels and for PPP, so `/proc/net/pppoe` was not tried.

**Seen, without a control**

- Beside a node that runs as its own user, a Kubo that is not attached has its own name withheld as `relayed` if it publishes that before its first provide. It came right about a minute later. `upgrade.py --fresh` showed that in 2 of 2 runs, and da6697dd passed.

**From the code, not run**

- IPsec has the same code as PPP, so the finds on `confirm any` may hold for it too. One failed attempt to connect should also keep a PPP VPN from bringing records back at its usual address.
- An upgrade from da6697dd drops `shows_machine`, so a lease with the home's IPv6 address could follow the node into a VPN. Its sightings on carried links have no place, so they can never pass there or be dropped.
- Leases from 664b5929 have no `Shows` either. The changelog advises a new round only for a Kubo that is already in a VPN, on a line with IPv6.
- `endpoints` skips relay addresses, so a relay at the home's own address is not replaced in a VPN.
- A libp2p host in the node's process has no source, so a lease that it took with another public address follows the node into a VPN.
- `dropOneThatHasGone` says that it ends the oldest lease, but the newest now comes first. A later reading found no fault: `Table.On` sorts them, with the one heard from longest ago first.
- `Bootstrap` now fails for a host that listens nowhere, or that is still waiting for its relay. The guide names only loopback.
- Confirming one container's port after an upgrade deletes the earlier confirmation without a port, on which a namesake at that IP may depend.

**Tried without a find, once each**

- An upgrade from 664b5929 without a VPN, with a node under its own user, IPv6, aria2, a confirmed aria2 behind a forwarder, and a Kubo with two names (`upgrade.py`).
- An upgrade from 664b5929 inside a VPN on `tun0` and on `ppp0`, followed by a drop, a return and a confirmation (`upgrade-in-vpn.py`).
- These earlier scripts pass: add-after-vpn-comes-up-ends-all, add-while-vpn-is-down-ends-all, earlier-port-forgets-vpn, home-ipv6-returns-in-vpn, name-from-vpn-is-published-at-home, new-peer-id-forgets-vpn, ninth-run-is-refused, old-confirmation-hides-new-vpn, other-client-at-vpn-port-frees-hidden, ppp-vpn-drop-publishes-home, second-link-ends-dsl-records, second-vpn-keeps-confirmation, trip-ends-confirmation and upgrade-ends-open-kubo.

**Not run**

The pages of `FindPeer`, the limits on a provide and the door were only read. Containers and a load under faults were not run.

## From a model that tested the fixes to owners

These are from the code, and were not run.

- After a lost disk, a program's first version is dated 14 days ago and shown as saved, and the one that readers' marks need comes after all other work. A large round of Kubo's under an upload cap may stay hidden from earlier readers for long. A tracker's announces did not show that.
- A holder that has no room for a displaced version lets it go, and repair does not seem to carry such versions. The word may be lost if its holders leave before the owner returns.
- Displaced versions were not tried in a real holder's vault, over 47,000 records.
- A start under another identity still drops the old one's withdrawals and highest numbers, in `Row.Inherit`.
- A newcomer whose link's maker and most of whose bootstrap peers have left for good, and that lists under three quarters of the count, now never calls a record saved. That is documented, but the simulator's links now seldom play it.
- A member that is reached by a detour counts as being at home. Two members on one LAN, a changed LAN address and a laptop that leaves the LAN were not tried.

**Seen once**

- `HASH,ours,PRAWDA,0,5` under `hash,name,private,ratio` is published, also at da6697dd.

**Tried without a find**

- A client announced 1,500 torrents on an empty disk, and the owner stopped once all were saved. An earlier reader found all 41 that it asked for, in 2 runs of probe-announces-after-lost-disk.py.
- Displaced words outlasted a restart of all holders, and were mended when the owner came back after 1 or 120 minutes, in 3 runs.
- A pointer and an offer were renewed again after two starts and kills under another identity, and a withdrawn pointer stayed withdrawn.
- The founder's laptop went on looking up without a hairpin after either node had restarted.

No checked history under load was run, and newcomers' doubt was only read.

## From a model that tested the fixes to readers

All are from reading the code.

- The fixes to overload and to the caches' cursor (3f8d1b4e to 32286acb) were not tried under load. Only a draft of their code was read. A relayed try is never overdue there, so a last holder who is blocked from the reader may get no turn among many dead members.
- A light client whose link has no count waits for every peer that it was given, unless a founder answers. One that has left, or has only the other IP version, may stop it for good.
- `OutOfReach` is always 0 for a light client, so the cure for silent bridges does not apply to it.
- `saidOf` returns the records that it has under a peer ID, and drops a later page's error.
- A node that has just restarted often said "unknown" of a running owner while 11 of 40 or 5 of 12 members were off. This one was measured, by survey.py, and da6697dd does the same.

Caches, crowds, IPNS, subnets and liars were not run, nor was a checked history under load.

**Tried without a find**

- survey.py: with 2 of 5, 5 of 12 and 11 of 40 members killed, no lookup of a saved or absent key timed out, by members, clients behind NATs, restarted nodes or light clients, on either build.
- restarted-node-denies-on-small-side.py: restarted nodes on a small side time out, on both builds.
- clocks.py: among 4, 13 and 27 members, readers that are 3 or 9 minutes fast denied nothing, also just after a restart. All their walks ended in 504.

## From a model that checked histories

All runs were at da6697dd, on four cores.

**Seen on real processes**

- **A hot key still fails among 20% mixed liars, once owners withdraw and have lifetimes of 40 s.** In `history/hot-key-fails-among-liars.py --seconds=100`, 51% of its lookups succeeded within 5 s, and 97% of other keys'. The cores were only 6% idle, so overload is not ruled out. A second run was cut short after 14 s of lying. By then the median lookup had gone from 118 to 240 packets, holders from 47 to 95 kB/s against their cap of 100, and 90 of the last 561 lookups had failed or were late, with the cores 24% idle. Four similar trials had over 99% in time.
- A likely cause of that is read from the code. One cache that says `More`, and is not put out, gives a short first page a cursor (`result` in `query/settle.go`). The call then reads later pages, whose groups are cold or `stuck`, and each of those goes to the holders without the ration of `stays`. With `bluff,withhold`, about a third of the sampled lookups took 2 to 4 times the usual packets.
- When walks with `limit=50` began at 30 a second on a key with 37 live owners, among replaying liars, 9% and 3% of them were late or ended in an error, all in the first 25 s. The cores were 12% and 22% idle. It may be the known flash crowd.

**Broken rules in two checked histories**

- `load2.py --seed=914401 --nodes=36`, with nine kinds of fault, broke `missing_in_partition` 5 times. Each version had been saved during the partition on its small side, which had none of the key's 30 closest members, and each reader was on the large side. Its whole home was on its own side, so it had no sign of that version. The 17 untraced answers in docs/bugs.md may be the same.
- `placed-load.py --seed=914502 --nodes=44 --hot=20 --behave=withhold,replay --libraries=1000,400,150`, with six kinds of fault, broke `lot_of_liars` 101 times. The rule sees only the 8 closest receipts, which placed IDs fill. All 63 of those that were still live were held at the end by 8 or more honest members, in that version or a newer one.
- That run also broke `short_page` 12 times, all in one call for 100 records that ran out of time as packets became 3 s late. It had a cursor, and docs/bugs.md has the like.

**Read from the code**

- A liar that signs 20 withdrawals of low rank might bring about `cached-cursor-skips-owners` at the default limit.
- A fill of a later page from an unsure home is marked unsure only if it is the last page, so a walk through caches may lose `Gaps`.
- A failed optional check sets `checkPause` for the key, so the cache then refuses checks that are not optional too.

**Tried, with no wrong answer**

- 16 and 24 IDs were placed in two groups of a hot key's caches, beside 40 other liars among 240 members, and played six behaviours for 20 s each. Of about 9,300 lookups, 26 were late or refused, all as the decoys began.
- A key was read 20 times a second by 44 nodes beside placed liars, a rate at which spot checks apply. The history does not show which answers came from one.

**Not tried**

No setting gives several zones: they begin at 10,000 members, and the Makefile makes small ones only by a patched build. Nor were caches tried under kills, partitions or added delay.

## From a model that tested the operator's tools

Nights and days were played with `--clock-offset` on every node.

**Seen on real processes**

- `invite` in the first seconds after a start, or while all others are off, names only the peers through which the node once joined. It leaves out the node itself and the members that it remembers. In 5 of 22 histories a newcomer then never connected, probably because those peers had left. The help says so, and the command warns, but the HTTP answer does not.
- A founder that follows the advice for `store-lost`, and moves `identity.toml` away, lists its old identity as a silent member. Its own PUTs then gave "most members are silent" without `findable`, for all 6 minutes that were watched (`probes.py --probe=new_identity`, one run).
- With `subnet_limit = 2`, one of two members twice came back as a new peer at the same address. PUTs of both then often timed out after 60 s although the records were found (4 of 4 runs, `--probe=no_backup` and `--probe=evening`). `offer.exhausted` wants as many asked as the network has, and the limit leaves one out. The default limit should take four such returns, which was not run.
- When 9 of 12 members had gone, a reader with 20 lookups at a time got 503 for up to three fifths of them, and for some still after 90 s. It is probably X2.
- A PUT that is made 20 s after half of 4 to 10 members have gone takes 9 to 28 s. Later ones take under 3 s.
- After the date of a raise, one of the two members who had it was restored from before it. The founder, which alone had it then, said "Not connected" and timed out, while the others went on without it (one run).
- A restored owner shows its backup's versions as saved once three out-of-date members agree, although those have been replaced.

**Read from the code**

- A founder whose first start on a new disk has a fast clock should stop being `store-lost` at any newcomer's record, and so say "not found" too early.
- Displaced versions are only in memory. If the members go off again before the audits have shown them all, the updates in `night-restore-takes-pointer-back` should be lost for good.
- `View.Lacking` says "more" with no copies when an honest holder cannot read `held`. Since 31c71377 a newcomer no longer gives such a holder its first 20 s. It still names it as a source.

**Tried, with nothing found**

- `life.py` ran 22 histories with 191 days, in communities that could grow to between 3 and 30 nodes. They had joins by link, routers, kills, departures, backups, repeated restores and restores at other addresses. One began at 664b5929 and upgraded members one by one. Eight also had clocks that stepped by 5 minutes to 30 days, libraries, new disks and forwarded ports. No reader went back, and no running owner's word was lost. In all runs the checker also flagged the expired records of owners who had left. That was its own fault, and the mended checker has not been run. It judges most answers only 70 s after all members are on, and it allows a backup's word after a restore.
- A community grew from 1 to 30, and two lists of 500 keys were saved unasked with the eighth member.
- An upgrade from 664b5929 with 3,000 keys on a full disk was reported, and recovered without a restart. A founder whose first start met a full disk worked at its next.
- Five or more members in one subnet publish and save as usual while all or most are on.
- With all other members of four off, a restored owner's failed call for once undid nothing, also after renewals (0dc19493).

**Not tried**

Config files, nodes that are not root, real power cuts and joining by `--bootstrap` were not run. 939ee32c, 31c71377 and the leases of 0dc19493 were only read.

## From a model that tested the later fixes to the core

- A checked history at 6bdd88e1 had three `overdue` calls of 11,865, and no other violation. All had a limit of 20 or 100, and took 11.2 to 12.5 s just after a pause of 13 nodes. The cores were shared, and this was not traced. The options were `--seed=916207 --nodes=32 --liars=20 --rate=15 --watches=30 --lights=0.3 --libraries=300 --faults=kill,cut,old,pause`.
- With 9 of 45 members on, six PUTs after a list of 100 keys took over 50 s to end as findable. This was not compared with an older build.

The rest are read from the code.

- `mayAllLie` is skipped for a crowded key, so a crowd in an outage may have a record called saved that only Sybils hold.
- `Inherit` gives a new identity the old one's withdrawals, which it may publish. F9 speaks only of offers.
- `hearsNetwork` is true with up to two fifths silent. Above 20 members those can be 8, contrary to its comment.
- `AskedInVain` asks only the last three answerers, so the status may blame all members if those three stop.
- The changes to catching up (fde83533, 318e9ed6), to rushed renewals (e89af62a) and to caches (910ad04c) were read and not run. The budget for the dead was not tried under a low cap.

**Tried without a find**

- `fifth-saves-after-restart.py`: with 9 of 45 members on, nothing was called saved, alone or in a list, at once or after a restart.
- `watch-sleeps-after-offline-start.py`: after outages of 52 to 190 s, and beside up to 500 other watches, a watch recovered within 7 s.
- `status-blames-all-for-three.py`: four stops of 9 of 20 members caused no false warning.
- `restored-offer-hidden-from-readers.py`: readers who had seen a program's later word still got a restored offer at fc137a41.

## From a model that tested the later fixes to gateways

**Seen, and not traced**

- With 200 seeds in a qBittorrent that has the plain URL and is not attached (`survey.py qb_many`), 150 were found after 60 s, and 200 and 199 were still found 60 s after two pauses. That was one run. At da6697dd they were not all found within 60 s either, and that run was ended before its pause was judged. The guide says to attach a qBittorrent whose tracker times out.

**From the code alone**

- `checkStart` and `isServed` take their turns by port modulo 64, and each refused stop holds the turn for a second. A resumed library may hold up new announces for long.
- The keys of libtorrent's starts are only in memory, and are noted only for a new lease. After a restart of the node, a real stop for a running torrent would be refused.
- `markCarried` compares names as text, so `ppp10` comes before `ppp2`.
- `gateways` leaves out routes to private subnets, so a PPP VPN whose server is reached only by such a route may pass for a line.

**Tried once each without a find**

- Ten torrents in aria2 and in rtorrent were published, and withdrawn when the client quit.
- qBittorrent with required encryption or only uTP, and Transmission with required encryption and two torrents, passed adding, pausing and resuming.
- Both hashes of hybrid torrents were published.
- A qBittorrent seed at its limit of 100 peers was published after `attach`, in 2 runs.
- A torrent from which the tracker is removed by hand is still found after 25 s, in qBittorrent and Transmission. da6697dd does the same.

**Not tried**

The rule for VPNs of 8dd8ab8c was only read. Scripts that follow the docs of 664b5929, queued torrents, global connection limits, libraries of over 1,000 torrents and a load under faults were not run.

## From the work on owners

- Repair does not carry displaced versions, a full holder lets them go, and Server.replace drops those of an unreadable copy.
- An announce beside the user's recent offer raises renewal and not seq, though openapi.json says that seq rises with the offer.
- "HASH,ours,PRAWDA,0,5" under hash,name,private,ratio is published. It has the shape of a public row with a comma in its name.
- Untried: a changed folder's old hashes, a light client's find --wait holding its folder, Names.Trim under a listing, Client.refresh, the page's order of names and keys, and the two "Watches" rows of the lesser faults. A lone surrogate still fails a whole call of /v1/names.

## From the work on disks

- holding/LEADS.md, **only read and not run:** a full holder forgets its declined keys at a restart; `held` is not read back; no cleaning on a low disk. A founder restored without `held` now counts as having forgotten.
- Not done: `move` stops at an unreadable key; the status follows only the last failed read; an unreadable `network.toml` or config file is ignored. The pointers' rows and `--receipts` went to "owners".
- When a holder that had lapsed comes back, members deny its records or give old versions for part of its first minute: 476 of 901 lookups in the worst of the simulated hand-over tests, as before.
- One liar who poses as a holder that has given all ends the doubt about old versions. A slow clock at a member's return hides missed edits. Both are read, and fix-disks/LEADS.md has more.
- `morning-doubts-absent-keys` also failed in 1 of 9 reruns, at 4169f00e, with all records in place. It was not traced.

## From the work on readers

- soak-1090057's denials (256 at 15:01) are probably its island of clocks that are 65 h fast, after all others have died. That is K3.
- A light client's OutOfReach is always 0, so it does not doubt a silent bridge.
- One lying bridge's empty answer counts as having crossed.
- With 378e17b4, `unfairMinority` in Whole may be needless.
- Seven seeds lost their excuse in lab/soak after passing on three or four rolls, so new dice may bring a denial back.
- fix-readers/LEADS.md is untried.

Second try at 2c62a016: SET-UP checked/whole-page-without-holders 38 s set-up failed: the far members hold the key too
`checked/whole-page-without-holders` failed its SET-UP in 2 of 2 runs at 2c62a016 ("the far members hold the key too"). That is no pass. It passed at 6e289a2e. I did not trace it.

## From the work on overload

- Repair may ask with a quarter of the cap and answer with an eighth, so half of its requests are refused. An eighth for its requests, with a catching-up Pull served like a lookup, passed 1090203 on three dice of three. It failed tests of handing over, so it is not landed.
- Under a full cap a newcomer never becomes a regular, and nearly all its lookups fail (1100046).
- In 1070071 and 1090085 the publishes saved fell from 89% and 96% to 9% and 7%, probably by the fix for S4.
- The simulator follows no cursor of a short page, as real calls do.
- A cached later page that is cold or all dead goes to the holders without a ration.
- soak-11523 is at the storm's bound, since time-outs of expired keys count as failed calls.

## From the work on gateways

journal/bugs/vpns-and-doors/x-leads-of-the-gateways.md has each result. Several were only read, and three were not tried. fix-gateways/LEADS.md has more, untried.
- b8220ac7, fc137a41, e2aec24e and 8dd8ab8c have had no tester.
- **A risk to CI:** TestNoLeaks "the user's word" failed in 2 of my 3 whole runs on two cores, both since 83120da4. `attach` saw no announce from qBittorrent within its 15 s. It did not show in 29 runs of that story alone, nor in the first minute of 3 more whole runs; nor at da6697dd in 20 and 3. The cause was not found, and my change is not ruled out. It is in docs/bugs.md.
- A client with the same name, IP and port as a confirmed one is still taken for it (guides/vpn.md).

## From the work on newcomers

- In soak seed 1070071, peers that restart with empty disks get a link with the network's usual size of 165 when about 20 members are left, and time out for good. The simulator's links name no maker. Naming one was tried, did not make the seed pass, and was undone because it made other runs easier.
- With placed IDs and Sybils at 40% of 500 members, a small side of a partition gave 41 false not-founds in a variant of `lab/mutants/scenarios/parted.toml`. At 24% there were none.
- A light client makes no polls, and `networkIsThere` counts those that were never made as answered.
- For S9, a voucher's whole list could stand in for the test of density. The client would also have to know that it has heard a member with both IP versions.
- Newcomers that list between two fifths and three quarters of their link's count do announce themselves, and so count each other.
- The lab's load has no IPNS names, and its Sybils do not list honest members that have died.
