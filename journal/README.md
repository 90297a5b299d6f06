# The journal

Each page is one decision: the problem, the options with their numbers, and what failed. Pages are not rewritten when the code moves on.
[docs/design.md](../docs/design.md) says how things are now.

The protocol core has been replaced once. The **first core** was `internal/peer` and the packages around it, up to commit 4aabb97. It walked from
peer to peer, as other Kademlias do. [grid.md](grid.md) says why it lost, and [baseline.md](baseline.md) has the figures that later work is measured against.

Each bug has a page too, in [bugs/](bugs/README.md), by area. [test-changes/](test-changes/) lists every test that was removed or changed, and what replaces it.

## Protocol 3
These decisions replaced parts of the present core and of the gateways. Where one of them differs from a page further down, it is the later.

| | |
|---|---|
| [protocol-3.md](protocol-3.md) | The new record, pointers, and what can be added without another break |
| [first-answers.md](first-answers.md) | How much of a page comes at once, and how long follow-ups wait |
| [hot-keys-sooner.md](hot-keys-sooner.md) | False alarms, cold groups, and two collapses on the way |
| [cheap-checks.md](cheap-checks.md) | Samples of witnesses, and heartbeats that readers leave with holders |
| [watching.md](watching.md) | Watching a key for one byte a second |
| [ledger.md](ledger.md) | One ledger for what an owner publishes, audits of its holders, and what a model found |
| [recounts.md](recounts.md) | Calls that overlap under one key, and counting holders before offering records again |
| [delegates.md](delegates.md) | Publishing a library through other members, against direct batches |
| [histories-protocol-3.md](histories-protocol-3.md) | Checked histories on real processes, beside 29c9538: what got worse, and the leads |
| [histories-libraries.md](histories-libraries.md) | Checked histories with delegates, vaults and spot checks, promise by promise |
| [independent-check-protocol-3.md](independent-check-protocol-3.md) | Every promise that a client can see, checked on real processes among liars and faults |
| [sources-by-key.md](sources-by-key.md) | Why nearly every holder was a source, a filter of what each owes, and sweeps that end |
| [shortcuts.md](shortcuts.md) | Naming a hot key's caches in the first reply, and where a lookup's packets go |
| [thinned-homes.md](thinned-homes.md) | Telling a home that an outage has thinned from a dead one, and lookups under heavy loss |
| [waiting.md](waiting.md) | A reader's wait, samples in place of whole lists, and how to measure a rare stale answer |
| [sources.md](sources.md) | Named sources in place of doubt, and four rules that lost |
| [capacity.md](capacity.md) | No gap between an ordinary home and a proved crowd |
| [elders.md](elders.md) | Whom a reader must hear beside a crowd, and what silent holders count for |
| [hearing-holders.md](hearing-holders.md) | Why neither a crowd nor the salted homes may speak for unheard holders, and why `80-shade` stays unfair |
| [bulk-repair.md](bulk-repair.md) | What repair costs, change by change |
| [density.md](density.md) | Repair with 58,000 copies at each holder, and a radius that would not stand still |
| [filling.md](filling.md) | Why emptied members served early, and how long a member now waits |
| [key-by-key.md](key-by-key.md) | Why a member doubts only the owners whose edits it has missed, and for how long |
| [lagging.md](lagging.md) | How a home that comes back together catches up, and what cannot be had |
| [look-alike-histories.md](look-alike-histories.md) | What a reader can and cannot tell apart |
| [floods-and-earlier-peers.md](floods-and-earlier-peers.md) | Four floods, each cured by a small memory |
| [loss-and-recovery.md](loss-and-recovery.md) | Telling loss from death, and recovering from an overload |
| [clocks.md](clocks.md) | Erasing by running time, and counting heads only to sign |
| [marks-of-ranks.md](marks-of-ranks.md) | High-water marks, now that a number is no longer a time |
| [moves-by-heartbeat.md](moves-by-heartbeat.md) | How readers learn of a move |
| [evidence.md](evidence.md) | One rule in place of guessing at VPNs |
| [ipns.md](ipns.md) | Who may write under a name whose key is not a node's, and the router for go-libp2p |
| [gateway-libraries.md](gateway-libraries.md) | Tens of thousands of torrents and pins through the gateways |
| [page-actions.md](page-actions.md) | Sharing from a browser, and counting a club's members |
| [client-habits.md](client-habits.md) | Making up for the habits of BitTorrent clients |
| [introductions.md](introductions.md) | Getting two programs behind routers to dial each other, and what the clients really do |
| [inputs.md](inputs.md) | One reader for each kind of input, and openapi.json |
| [refusals.md](refusals.md) | Showing what is not published |
| [bulk-lookups.md](bulk-lookups.md) | Looking up a list |
| [bundles.md](bundles.md) | Lookups that share datagrams, and keeping one busy reader from collapsing |
| [cost.md](cost.md) | The puzzle check, spot checks and batched socket calls, against the floor |
| [waking.md](waking.md) | Timers, huge pages and a status that grew with the lists, and each interface beside the last release |
| [shared-lists.md](shared-lists.md) | Fitting 2 million peers, and a doubling, into the simulator |
| [fitting-world.md](fitting-world.md) | Getting `world` from 125 GiB resident to under 98, and why a Go heap exceeds its objects |
| [cheaper-lists.md](cheaper-lists.md) | Where upkeep went, quicker joins, and less for clients to keep |
| [light-client.md](light-client.md) | Looking up with no mint and no lists |
| [twenty-million.md](twenty-million.md) | Where the grid ends, by arithmetic |
| [pointers-in-the-lab.md](pointers-in-the-lab.md) | Holding a pointer's value to the promises, under faults |
| [million-upkeep.md](million-upkeep.md) | Starting, renewing and listing a million keys, and where the disk writes went |
| [explained-back.md](explained-back.md) | What a reader who had not seen the code made of the design, and what was mended |
| [test-changes/check.md](test-changes/check.md) | A second reader's verdict on each case that is called impossible, and on the changed tests |
| [test-changes/check-2.md](test-changes/check-2.md) | A second reader's verdict on the tests changed since 92c0386, and on the six former expected failures |
| [test-changes/check-3.md](test-changes/check-3.md) | The same since 368544a6, and how liars can use the core's new rules |
| [test-changes/check-4.md](test-changes/check-4.md) | The same since 6d6bff29 |

## The present core
| | |
|---|---|
| [grid.md](grid.md) | Why every peer lists members, and the design that lost |
| [soak-grid.md](soak-grid.md) | What random accidents found in it |
| [attack-grid.md](attack-grid.md) | What an attacker who read its source found |
| [audit-grid.md](audit-grid.md) | What a separate client found in it |
| [audit-quiet.md](audit-quiet.md) | Why its four plays failed on a quiet machine, and what mended them |
| [attack-features.md](attack-features.md) | What a second found in caches, pages, the window and the address vote |
| [pages.md](pages.md) | Who is on a first page |
| [caches.md](caches.md) | Caches for hot keys, and the designs that lost |
| [overload.md](overload.md) | Telling slow from dead, and congestion control |
| [room.md](room.md) | Quotas and high-water marks that cannot be used up |
| [small.md](small.md) | Networks of two members and up, and how long 10,000 files take |
| [online.md](online.md) | Telling which providers are online |
| [raising.md](raising.md) | Raising the difficulty without founding another network |
| [world-grid.md](world-grid.md) | Fitting two million peers into the simulator, and what only that size shows |
| [results-protocol-2.md](results-protocol-2.md) | Every figure that was taken with protocol 2 |
| [invitations.md](invitations.md) | Links, peers of the wrong network or version, and the test beside the last release |

## Around the core
These decisions still stand. Where a page is marked †, its figures were taken with the first core, and it may name that core's packages.

| | |
|---|---|
| [transport.md](transport.md) † | One NaCl box between static keys |
| [puzzle.md](puzzle.md) † | What an identity costs |
| [minting.md](minting.md) | Minting within 64 MiB, and how long is left |
| [store.md](store.md) † | The log on disk |
| [vault.md](vault.md) | A million records at one holder |
| [packed-rows.md](packed-rows.md) | A million keys at one owner |
| [packed-stubs.md](packed-stubs.md) | Less memory for a full store and a million keys, and where the peaks came from |
| [threads.md](threads.md) † | How many threads a node gets |
| [routers.md](routers.md) † | Home routers, the upload cap and two IP versions |
| [more-routers.md](more-routers.md) | PCP, odd UPnP routers, and why mDNS has no library |
| [clients.md](clients.md) † | Publishing for BitTorrent and IPFS programs |
| [bittorrent.md](bittorrent.md) | BitTorrent as people run it |
| [doors.md](doors.md) | The addresses that the tracker and the IPFS router pass on |
| [services.md](services.md) | Services for macOS and Windows, the image, and `/healthz` |

## The lab
| | |
|---|---|
| [baseline.md](baseline.md) † | The two starting lines |
| [simulator.md](simulator.md) † | How the simulator scales |
| [attackers.md](attackers.md) † | Showing that each attacker does harm |
| [firewall.md](firewall.md) † | Faults on real packets |
| [gauntlet.md](gauntlet.md) | 50,000 real nodes on protocol 3, what one machine holds, and the wrong answers that they showed |
| [late-is-not-dead.md](late-is-not-dead.md) | How overload and cold groups of caches gave wrong answers, the cures, and their cost |
| [machines.md](machines.md) † | 200 real peers on two cores |
| [lab-verdicts.md](lab-verdicts.md) † | Three things that the lab did not see |
| [mutants.md](mutants.md) | Whether the lab notices a weaker node |

## The first core
**These pages are about code that is gone.** The problems in them are still real, and some of the cures were carried over. To read the code, check out 4aabb97.

| | |
|---|---|
| [results-first-core.md](results-first-core.md) | All its figures, and where it broke |
| [table.md](table.md) | The routing table |
| [paths.md](paths.md) | Disjoint paths |
| [settling.md](settling.md) | When a lookup has heard enough |
| [freshness.md](freshness.md) | How the newest version is heard |
| [eclipse.md](eclipse.md) | Salted homes |
| [adaptive.md](adaptive.md) | An attacker written from the source |
| [shadows.md](shadows.md) | The table's answer to that attacker |
| [joining.md](joining.md) | Whom a newcomer believes |
| [one-honest-contact.md](one-honest-contact.md) | How a newcomer with one honest bootstrap peer ended among Sybils, and the cure |
| [repair.md](repair.md) | Repair between neighbours |
| [quotas.md](quotas.md) | Rationing a holder's room |
| [hot-keys.md](hot-keys.md) | Caches for popular keys |
| [archivist.md](archivist.md) | Publishing 100,000 keys |
| [speed.md](speed.md) | Where the processor time went |
| [security.md](security.md) | A security review, and floods from one address |
| [audit.md](audit.md) | What a separate client found |
| [soak.md](soak.md) | What random accidents found |
| [world.md](world.md) | Two million peers |
