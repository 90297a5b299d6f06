# The journal

Each page is one decision: the problem, the options with their numbers, and what failed. Pages are not rewritten when the code moves on, so this index
marks those that a later one has superseded, wholly or in part. [The design](../docs/design.md) says how things are now.

The protocol core has been replaced once. The *first core* walked from peer to peer, as other Kademlias do, and [grid.md](grid.md) says why it lost. A page that
is marked † was written for that core, and may name its packages. To read that code, check out 4aabb97.

The commits that led from 48d5d43a to protocol 4 were squashed into one, so the ids that pages give for them are not in the history, while 48d5d43a and all before it are.
Designs that lost in that time, and were kept only as commits, are gone with them, and only their pages remain.

A script that a page names is in [lab/scripts](../lab/scripts/README.md), or else in `journal/bugs/scripts` at 48d5d43a, unless it was written after that. [scripts.md](scripts.md#where-they-went) has the old and new names.

| Folder | Has |
|---|---|
| [bugs/](bugs/README.md) | A page for each bug, by area |
| [rules/](rules/README.md) | The long design pages, with every rule and threshold as they last stood, and the words that the journal uses |
| [test-changes/](test-changes/) | Every test that was removed or changed, and what replaces it |

## Lists, zones and columns

| Page | Subject |
|---|---|
| [grid.md](grid.md) | Why every peer lists members, and the design that lost |
| [gossip-beside-a-crowd.md](gossip-beside-a-crowd.md) | What 10,000 new IDs cost gossip, the renewals that they held back, and the pings that they cost holders |
| [cheaper-lists.md](cheaper-lists.md) | Where upkeep went, quicker joins, and less for clients to keep |
| [twenty-million.md](twenty-million.md) | Where the grid ends, by arithmetic |
| [table.md](table.md) † | The routing table. **Superseded** by [grid.md](grid.md) |
| [shadows.md](shadows.md) † | The table's answer to that attacker. **Superseded** by [grid.md](grid.md) |
| [adaptive.md](adaptive.md) † | An attacker written from the source. **Superseded** by [grid.md](grid.md) |

## Identities and joining

| Page | Subject |
|---|---|
| [puzzle.md](puzzle.md) † | What an identity costs |
| [minting.md](minting.md) | Minting within 64 MiB, and how long is left |
| [raising.md](raising.md) | Raising the difficulty without founding another network |
| [invitations.md](invitations.md) | Links, peers of the wrong network or version, and the test beside the last release |
| [one-honest-contact.md](one-honest-contact.md) | How a newcomer with one honest bootstrap peer ended among Sybils, and the cure. *In part superseded* by [split.md](split.md) |
| [vouchers.md](vouchers.md) | What a reply from a founder or a link's maker is worth to a newcomer |
| [small.md](small.md) | Networks of two members and up, and how long 10,000 files take |
| [healing.md](healing.md) | A small community whose only reachable member dies or moves, and `join` |
| [diary.md](diary.md) | A copy that hears the members one by one, `forget --anew`, and why a club of 30 seldom says "not found" |
| [breaking-small-communities.md](breaking-small-communities.md) | What a club's keeper could break: a founder that comes back, followed lists, many blocks at once, and power cuts beside bad sectors |
| [light-client.md](light-client.md) | Looking up with no mint and no lists |
| [joining.md](joining.md) † | Whom a newcomer believes. **Superseded** by [one-honest-contact.md](one-honest-contact.md) |

## Asking a replica set

| Page | Subject |
|---|---|
| [where-the-time-goes.md](where-the-time-goes.md) | The stages of a real lookup among 50,000 nodes beside their floor, and what the machines do up to the peak load |
| [waiting.md](waiting.md) | A reader's wait, samples in place of whole lists, and how to measure a rare stale answer. *In part superseded* by [a-holders-budget.md](a-holders-budget.md) |
| [a-holders-budget.md](a-holders-budget.md) | A time budget for follow-ups, quicker split homes, a fairer lottery, and why homes stay at 24 members |
| [first-answers.md](first-answers.md) | How much of a page comes at once, and how long follow-ups wait. *In part superseded* by [a-holders-budget.md](a-holders-budget.md) |
| [short-names.md](short-names.md) | Abridged lists, passes in place of padding, and what the rest of a lookup's bytes buy |
| [cost.md](cost.md) | The puzzle check, spot checks and batched socket calls, against the floor |
| [paths.md](paths.md) † | Disjoint paths. **Superseded** by [grid.md](grid.md) |
| [freshness.md](freshness.md) † | How the newest version is heard. **Superseded** by [waiting.md](waiting.md) |
| [speed.md](speed.md) † | Where the processor time went. **Superseded** by [cost.md](cost.md) |

## The verdict of a lookup, and partitions

| Page | Subject |
|---|---|
| [verdict.md](verdict.md) | One pure verdict for a reader, unconfirmed records, and how much silence looks like a partition. *In part superseded* by [split.md](split.md) |
| [split.md](split.md) | Telling an outage from a partition: the smaller side does not save, and a census decides close calls. Also newcomers and light clients among liars. *In part superseded* by [sides.md](sides.md) |
| [sides.md](sides.md) | A reader's bar that follows from the writer's, fresh counts, and what members say is usual |
| [denials.md](denials.md) | False denials in partitions that the bar alone did not end, and a second reading of the census |
| [roll-call.md](roll-call.md) | Writers and readers that always meet, and equal bars against a low one for the writer. It replaces the census of the three pages above |
| [glance.md](glance.md) | Making the roll call cheap enough, and what that leaves open |
| [roll-call-witnesses.md](roll-call-witnesses.md) | Who counts in a roll call |
| [settled.md](settled.md) | The roll call for light clients, spot checks, settled records and withdrawals |
| [roll-call-at-peak.md](roll-call-at-peak.md) | What the roll call cost at peak, and the bounds on that |
| [paging-in-the-core.md](paging-in-the-core.md) | One place that says "not found" or "no more", hybrid torrents, and what clients do with unconfirmed providers |
| [thinned-homes.md](thinned-homes.md) | Telling a home that an outage has thinned from a dead one, and lookups under heavy loss |
| [look-alike-histories.md](look-alike-histories.md) | What a reader can and cannot tell apart. *In part superseded* by [verdict.md](verdict.md) |
| [settling.md](settling.md) † | When a lookup has heard enough. **Superseded** by [verdict.md](verdict.md) |

## Pages and Sybil clusters

| Page | Subject |
|---|---|
| [pages.md](pages.md) | Who is on a first page |
| [capacity.md](capacity.md) | No gap between an ordinary home and a proved crowd |
| [elders.md](elders.md) | Whom a reader must hear beside a crowd, and what silent holders count for |
| [hearing-holders.md](hearing-holders.md) | Why neither a crowd nor the salted homes may speak for unheard holders, and why `80-shade` stays unfair |
| [eclipse.md](eclipse.md) † | Salted homes. **Superseded** by [capacity.md](capacity.md) |

## High-water marks and clocks

| Page | Subject |
|---|---|
| [marks-of-ranks.md](marks-of-ranks.md) | High-water marks, now that a number is no longer a time. *In part superseded* by [marks-of-values.md](marks-of-values.md) |
| [marks-of-values.md](marks-of-values.md) | An archive that drops no mark, and a mark for the age of a pointer's value |
| [clocks.md](clocks.md) | Erasing by running time, and counting heads only to sign |
| [owners-clocks.md](owners-clocks.md) | Which clock dates a lifetime, across liars, steps and restarts |

## Publishing and the ledger

| Page | Subject |
|---|---|
| [ledger.md](ledger.md) | One ledger for what an owner publishes, audits of its holders, and what a model found |
| [one-verdict-for-writes.md](one-verdict-for-writes.md) | One place that decides "saved", and owners in the lesser IP version |
| [saving-in-outages.md](saving-in-outages.md) | How long a publish waits for silent members, and saving with half of them off |
| [publishing-waits.md](publishing-waits.md) | The fixed waits of a publish, and what limits an owner without a cap |
| [recounts.md](recounts.md) | Calls that overlap under one key, and counting holders before offering records again |
| [late-renewals.md](late-renewals.md) | Renewing while every reply is late |
| [lapses.md](lapses.md) | Why brief records lapsed on a healed network |
| [copied-ledgers.md](copied-ledgers.md) | What an owner may sign from a copied folder, and withdrawals that holders have forgotten |
| [twins.md](twins.md) | One identity on two machines |

## Libraries

| Page | Subject |
|---|---|
| [delegates.md](delegates.md) | Publishing a library through other members, against direct batches |
| [packed-rows.md](packed-rows.md) | A million keys at one owner |
| [million-upkeep.md](million-upkeep.md) | Starting, renewing and listing a million keys, and where the disk writes went |
| [archivist.md](archivist.md) † | Publishing 100,000 keys. **Superseded** by [delegates.md](delegates.md) |

## Repair and handing over

| Page | Subject |
|---|---|
| [bulk-repair.md](bulk-repair.md) | What repair costs, change by change |
| [density.md](density.md) | Repair with 58,000 copies at each holder, and a radius that would not stand still |
| [sources.md](sources.md) | Named sources in place of doubt, and four rules that lost. *In part superseded* by [absence.md](absence.md) |
| [sources-by-key.md](sources-by-key.md) | Why nearly every holder was a source, a filter of what each owes, and sweeps that end |
| [repair.md](repair.md) † | Repair between neighbours. **Superseded** by [bulk-repair.md](bulk-repair.md) |

## Absences, backups and founders

| Page | Subject |
|---|---|
| [absence.md](absence.md) | One rule for a member that was away, members who have lapsed, and what the rule costs. *In part superseded* by [testimony.md](testimony.md) |
| [testimony.md](testimony.md) | What it takes to say "not found" after an absence, what that costs, and the histories that still look alike. *In part superseded* by [witnesses.md](witnesses.md) |
| [witnesses.md](witnesses.md) | Why a fifth of liars could speak for a shift of a large club, and the count of the whole neighbourhood that ends it. *In part superseded* by [absentees.md](absentees.md) |
| [own-folder.md](own-folder.md) | Why a node writes only to the folder that it opened |
| [absentees.md](absentees.md) | Doubts that outlasted their cause: who can have signed bounds what is missing. Also members who all lose their disks, and the histories that look alike |
| [liars-about-absences.md](liars-about-absences.md) | The best lies about absences, three sure replicas or eight, and what the soak of nights found |
| [late-holders.md](late-holders.md) | Waiting for a sole holder who answers late, what a late liar gains by that, and why the rule was taken out |
| [quick-restarts.md](quick-restarts.md) | Why lookups timed out when a whole community had been off for seconds |
| [copies.md](copies.md) | Telling a backup from a node's own disk, and a new community from a lost one |
| [filling.md](filling.md) | Why emptied members served early, and how long a member now waits. *In part superseded* by [absence.md](absence.md) |
| [lagging.md](lagging.md) | How a home that comes back together catches up, and what cannot be had. **Superseded** by [absence.md](absence.md) |
| [key-by-key.md](key-by-key.md) | Why a member doubts only the owners whose edits it has missed, and for how long. **Superseded** by [absence.md](absence.md) |

## Storage and quotas

| Page | Subject |
|---|---|
| [store.md](store.md) † | The log on disk |
| [vault.md](vault.md) | A million records at one holder |
| [packed-stubs.md](packed-stubs.md) | Less memory for a full store and a million keys, and where the peaks came from |
| [room.md](room.md) | Quotas and high-water marks that cannot be used up |
| [quotas.md](quotas.md) † | Rationing a holder's room. **Superseded** by [room.md](room.md) |

## Overload and floods

| Page | Subject |
|---|---|
| [overload.md](overload.md) | Telling slow from dead, and congestion control |
| [late-is-not-dead.md](late-is-not-dead.md) | How overload and cold groups of caches gave wrong answers, the cures, and their cost |
| [loss-and-recovery.md](loss-and-recovery.md) | Telling loss from death, and recovering from an overload |
| [failure-at-peak.md](failure-at-peak.md) | Why a return under load was worse than the outage: five loops between readers, writers and repair, and the shares of a full cap |
| [after-a-fault.md](after-a-fault.md) | The failures of real histories by their reasons, three waits that outlasted their cause, renewals that lapsed, and histories aimed at a sole holder and the census |
| [floods-and-earlier-peers.md](floods-and-earlier-peers.md) | Four floods, each cured by a small memory |
| [security.md](security.md) † | A security review, and floods from one address. **Superseded** by [floods-and-earlier-peers.md](floods-and-earlier-peers.md) |

## Hot keys

| Page | Subject |
|---|---|
| [caches.md](caches.md) | Caches for hot keys, and the designs that lost |
| [hot-keys-sooner.md](hot-keys-sooner.md) | False alarms, cold groups, and two collapses on the way |
| [shortcuts.md](shortcuts.md) | Naming a hot key's caches in the first reply, and where a lookup's packets go |
| [hot-keys.md](hot-keys.md) † | Caches for popular keys. **Superseded** by [caches.md](caches.md) |

## One busy node

| Page | Subject |
|---|---|
| [busy-node.md](busy-node.md) | One machine for many users: long convoys, shared lookups, shards, and paced refusals |
| [bundles.md](bundles.md) | Lookups that share datagrams, and keeping one busy reader from collapsing |
| [bulk-lookups.md](bulk-lookups.md) | Looking up a list |
| [threads.md](threads.md) † | How many threads a node gets. *In part superseded* by [busy-node.md](busy-node.md) |
| [waking.md](waking.md) | Timers, huge pages and a status that grew with the lists, and each interface beside the last release |

## Presence and watches

| Page | Subject |
|---|---|
| [online.md](online.md) | Telling which providers are online. *In part superseded* by [presence-without-guesses.md](presence-without-guesses.md) |
| [presence-without-guesses.md](presence-without-guesses.md) | Replayed heartbeats, and counting a small network whole |
| [cheap-checks.md](cheap-checks.md) | Samples of witnesses, and heartbeats that readers leave with holders |
| [enough-online.md](enough-online.md) | Stopping at a few live providers |
| [moves-by-heartbeat.md](moves-by-heartbeat.md) | How readers learn of a move |
| [watching.md](watching.md) | Watching a key for one byte a second |

## The wire and routers

| Page | Subject |
|---|---|
| [transport.md](transport.md) † | One NaCl box between static keys |
| [protocol-3.md](protocol-3.md) | The new record, pointers, and what can be added without another break |
| [routers.md](routers.md) † | Home routers, the upload cap and two IP versions |
| [more-routers.md](more-routers.md) | PCP, odd UPnP routers, and why mDNS has no library |
| [introductions.md](introductions.md) | Getting two programs behind routers to dial each other, and what the clients really do |

## BitTorrent, IPFS and VPNs

| Page | Subject |
|---|---|
| [reviews.md](reviews.md) | Asking a BitTorrent client what it runs |
| [clients.md](clients.md) † | Publishing for BitTorrent and IPFS programs |
| [bittorrent.md](bittorrent.md) | BitTorrent as people run it |
| [client-habits.md](client-habits.md) | Making up for the habits of BitTorrent clients |
| [attach-proves.md](attach-proves.md) | Why `attach` waits for proof, who lists Kubo's folders, and the announce's deadline |
| [gateway-libraries.md](gateway-libraries.md) | Tens of thousands of torrents and pins through the gateways |
| [ipns.md](ipns.md) | Who may write under a name whose key is not a node's, and the router for go-libp2p |
| [doors.md](doors.md) | The addresses that the tracker and the IPFS router pass on |
| [machine-rule.md](machine-rule.md) | Judging VPNs by the machine, and proving announces by a handshake |
| [what-programs-leave-open.md](what-programs-leave-open.md) | The last faults of the gateways: rtorrent's later seeder, forged announces, and what only other programs could mend |
| [refusals.md](refusals.md) | Showing what is not published |
| [evidence.md](evidence.md) | One rule in place of guessing at VPNs. **Superseded** by [machine-rule.md](machine-rule.md) |

## Public gateways and trackers

| Page | Subject |
|---|---|
| [gateways.md](gateways.md) | Public gateways: why one honest one is enough, giving answers again without the core, and floods |
| [public-tracker.md](public-tracker.md) | A tracker for people without a node: how a visitor is published, which swarms get the budget, and its speed beside opentracker |

## Commands, files and the page

| Page | Subject |
|---|---|
| [sharing-folders.md](sharing-folders.md) | Who remembers that a folder has a key, when a file is read again, and withdrawing by path |
| [fetching.md](fetching.md) | Downloading from dead, slow, corrupt and endless providers by a hash alone |
| [inputs.md](inputs.md) | One reader for each kind of input, and openapi.json |
| [page-state.md](page-state.md) | The page shows the node's state and keeps its rows, and a list drops no row in silence |
| [page-actions.md](page-actions.md) | Sharing from a browser, and counting a club's members |
| [care.md](care.md) | Health by a test lookup, listing members and their releases, dead addresses in links, and followed lists of blocks |
| [services.md](services.md) | Services for macOS and Windows, the image, and `/healthz` |
| [release-0.2.0.md](release-0.2.0.md) | The README between two machines, why `get` waits for a new node, and upgrades from folders that the earlier programs wrote |

## The lab

| Page | Subject |
|---|---|
| [test-order.md](test-order.md) | Why `make test` runs the real-time tests apart from the simulations, and in memory |
| [repeated-runs.md](repeated-runs.md) | Why each test failed when those in real time were repeated on starved cores |
| [earlier-scripts.md](earlier-scripts.md) | What the testers' scripts from 48d5d43a and before show on protocol 4 |
| [scripts.md](scripts.md) | One harness for the scripts on real processes, which of them are kept, and the checked history as one program |
| [simulator.md](simulator.md) † | How the simulator scales |
| [world-grid.md](world-grid.md) | Fitting two million peers into the simulator, and what only that size shows |
| [shared-lists.md](shared-lists.md) | Fitting 2 million peers, and a doubling, into the simulator |
| [fitting-world.md](fitting-world.md) | Getting `world` from 125 GiB resident to under 98, and why a Go heap exceeds its objects |
| [firewall.md](firewall.md) † | Faults on real packets |
| [machines.md](machines.md) † | 200 real peers on two cores |
| [attackers.md](attackers.md) † | Showing that each attacker does harm |
| [mutants.md](mutants.md) | Whether the lab notices a weaker node |
| [lab-verdicts.md](lab-verdicts.md) † | Three things that the lab did not see |
| [checker-holes.md](checker-holes.md) | Denials that the checker let pass, unconfirmed records, and seeds 119 and 254 |
| [pointers-in-the-lab.md](pointers-in-the-lab.md) | Holding a pointer's value to the promises, under faults |
| [world.md](world.md) † | Two million peers. **Superseded** by [world-grid.md](world-grid.md) |

## Attempts to break it

| Page | Subject |
|---|---|
| [gauntlet.md](gauntlet.md) | Three runs of 50,000 real nodes: the wrong answers of protocol 3, and protocol 4 with none and half the ceiling |
| [breaking-the-faster-core.md](breaking-the-faster-core.md) | Checked histories and short stories on real processes: partitions, empty disks, shards and shared readings |
| [breaking-the-new-core.md](breaking-the-new-core.md) | Checked histories and small clubs on real processes, and members who waited for strays that they held |
| [breaking-public.md](breaking-public.md) | An independent check of the public gateway and tracker: partitions, proxies, brief records and floods |
| [breaking-gateways.md](breaking-gateways.md) | An independent check of the rule for VPNs, of forged announces, and of real clients under unsettled lookups |
| [independent-check.md](independent-check.md) | Each promise of protocol 4 beside the rule that checks it, and three histories with gateways and trackers |
| [independent-check-protocol-3.md](independent-check-protocol-3.md) | Every promise that a client can see, checked on real processes among liars and faults |
| [histories-libraries.md](histories-libraries.md) | Checked histories with delegates, vaults and spot checks, promise by promise |
| [histories-protocol-3.md](histories-protocol-3.md) | Checked histories on real processes, beside 29c9538: what got worse, and the leads |
| [audit-quiet.md](audit-quiet.md) | Why the audit's four plays failed on a quiet machine, and what mended them |
| [audit-grid.md](audit-grid.md) | What a separate client found in the grid |
| [soak-grid.md](soak-grid.md) | What random accidents found in the grid |
| [founding-storm.md](founding-storm.md) | Why a network that many join at once storms, and three cures that were left out |
| [attack-grid.md](attack-grid.md) | What an attacker who read the source of the grid found |
| [attack-features.md](attack-features.md) | What a second attacker found in caches, pages, the window and the address vote |
| [audit.md](audit.md) † | What a separate client found. **Superseded** by [audit-grid.md](audit-grid.md) |
| [soak.md](soak.md) † | What random accidents found. **Superseded** by [soak-grid.md](soak-grid.md) |
| [histories-at-25b87665.md](histories-at-25b87665.md) | Eight checked histories with failing disks, and power cuts under a large store |
| [check-at-357243c5.md](check-at-357243c5.md) | Three such histories, and a check of that day's last fixes |

## Figures and documents

| Page | Subject |
|---|---|
| [calls-beside-48d5d43a.md](calls-beside-48d5d43a.md) | What each call costs beside the last release |
| [baseline.md](baseline.md) † | The two starting lines |
| [results-protocol-3.md](results-protocol-3.md) | Every figure that was taken with protocol 3, and comparisons of commits |
| [results-protocol-2.md](results-protocol-2.md) | Every figure that was taken with protocol 2. **Superseded** by [results-protocol-3.md](results-protocol-3.md) |
| [results-first-core.md](results-first-core.md) † | All the figures of the first core, and where it broke. **Superseded** by [results-protocol-2.md](results-protocol-2.md) |
| [explained-back.md](explained-back.md) | What a reader who had not seen the code made of the design, and what was mended |
| [tour-explained-back.md](tour-explained-back.md) | The same for the README and the tour alone, graded against the code |
| [packages.md](packages.md) | Packages for clocks, delegated publishing and the threat model, one launcher for the lab, and why the core did not shrink |
| [manual.md](manual.md) | Cutting the design pages to a tour and their invariants |

## Checks of changed tests

| Page | Subject |
|---|---|
| [test-changes/check.md](test-changes/check.md) | A second reader's verdict on each case that is called impossible, and on the changed tests |
| [test-changes/check-2.md](test-changes/check-2.md) | A second reader's verdict on the tests changed since 92c0386, and on the six former expected failures |
| [test-changes/check-3.md](test-changes/check-3.md) | The same since 368544a6, and how liars can use the core's new rules |
| [test-changes/check-4.md](test-changes/check-4.md) | The same since 6d6bff29 |
| [test-changes/readers-since-protocol-4.md](test-changes/readers-since-protocol-4.md) | A second reader's verdict on the changed tests of readers, pages and watches |
| [test-changes/folders-since-protocol-4.md](test-changes/folders-since-protocol-4.md) | A second reader's verdict on the changed tests of founders and data folders |
| [test-changes/owners-and-addresses-since-protocol-4.md](test-changes/owners-and-addresses-since-protocol-4.md) | A second reader's verdict on the changed tests of owners and addresses |
| [test-changes/tracker-and-files-since-protocol-4.md](test-changes/tracker-and-files-since-protocol-4.md) | A second reader's verdict on the changed tests of the tracker and of files |
| [test-changes/repeated-runs.md](test-changes/repeated-runs.md) | The tests that changed after the repeated runs, and a second reader's verdict |
| [test-changes/check-since-48d5d43a.md](test-changes/check-since-48d5d43a.md) | The same since 48d5d43a, and which of the new limits are bugs |
| [test-changes/checked-since-676ef0fa.md](test-changes/checked-since-676ef0fa.md) | The same since 676ef0fa |
| [test-changes/checked-since-1b7f746a.md](test-changes/checked-since-1b7f746a.md) | The same since 1b7f746a, with the limits for absentees and partitions |
| [test-changes/roll-call.md](test-changes/roll-call.md) | The core's tests that the roll call changed |
| [test-changes/settled.md](test-changes/settled.md) | The tests and the lab's rules that changed when it came to back every answer |
| [test-changes/holders-since-the-roll-call.md](test-changes/holders-since-the-roll-call.md) | The tests of holders that changed with its witnesses |
| [test-changes/tracker-reviews.md](test-changes/tracker-reviews.md) | The tests that changed with the tracker's reviews |
| [test-changes/checked-since-6c279caf.md](test-changes/checked-since-6c279caf.md) | A second reader's verdict on those four pages, and on the new proofs |
| [test-changes/shards-need-more-callers.md](test-changes/shards-need-more-callers.md) | Why the test of shards has more callers |
| [test-changes/two-late-changes.md](test-changes/two-late-changes.md) | Two tests that the last fixes of the roll call changed |
| [test-changes/morning-hand-over.md](test-changes/morning-hand-over.md) | A script whose set-up saved with too few members |
