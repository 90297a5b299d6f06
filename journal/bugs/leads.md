# Leads

This list was made at commit 29c9538.

Suspicions that nobody has followed to the end. Unless one says "seen", it comes from reading the code.

**Keeping records**
- Seen, but not in every variant: after overload with sleeping members, absent keys keep timing out, perhaps more since 5fc81f3. A survey may conclude from one answer when the rest are busy.
- Seen: a member that is alone offers its whole library again about every 90 s.
- A holder far from a home checks one of its copies in each tick, so it may be slow to notice that the home has lost only a few updates.
- A neighbour that was only busy is rested as if it had nothing, and a pull that is refused for its allowance causes no survey.
- A founder that has lost its store believes a record's time of issue, and ends its wait early if its clock is stepped forward.
- Salvaging a full store may pass 64 MiB.
- Seen: after a pause, new keys wait behind saved ones that are offered again.
- Seen: new and wiped members say `serving` after 20 s without all their records. No wrong answer came of it.
- An owner's tolerated fast clock may keep a late holder from being waited for, since that goes by when a record was issued.
- If `lock` is deleted and a second node starts on the folder, the first writes one frame into the shared log. `rm data/*` under a running node brings back the store without the identity.

**Reading and publishing**
- Seen once: `old-providers`, seed 41, has an `unfair` at a84f107. Attackers had 22% more places on one key's first pages than an equal chance gives.
- Seen once: among 12 to 20 overloaded nodes at the least cap, a peer's old port was returned 86 s after it had moved. Nothing shows that the new one had been saved.
- Seen: after a key's 32 closest members leave, the first publish takes 49 s, and a new owner sometimes saves nothing in a minute.
- Seen once: a restored owner whose link was down until 20 s before its records expired undid 2 of 6 withdrawals. It signs then although it hears nobody.
- Seen: a backup that is restored twice, with a move before each, renews an address from in between.
- A sole member that is off until it is unlisted may never be checked on again, so that its restore goes unnoticed until the renewals.
- Seen once: under overload, an owner of 500 keys let a renewed record of 30 s lapse for two minutes. One brief record that is due also lifts the limit under strain for the whole backlog.
- Seen once: a reader that was paused for 2 to 11 s at a time walked to the end with 19 of 20 owners, whose records lived for 15 s.
- Seen: after members swap addresses, lookups take over 5 s or fail for half a minute. Just after a start from an old backup, two thirds of 12 lookups at a time were refused as busy.
- If a saved offer for once expires while a later call has failed but reached holders, `list` no longer shows the key although readers get it.
- Seen: under `decoy` and in `buried`, the traffic of publishes is over 2,000 packets for each. Not traced.
- Seen, but not in every run: an owner with 3,000 lapsed offers on a line of 96 kbit/s loses a fifth of its lookups, perhaps since 941a3bd.
- The eighth of the upload cap that is kept for others' background work goes to whoever asks first, so a liar with many addresses could take it.
- Answers are booked when they are sent, so a burst of Stores is admitted unbooked, and their receipts may then find no room under the cap.
- Not tried: liars against the rules for a home that is catching up, and against caches in a network of several zones.
- Seen on a very busy machine: after half of 56 capped members left, 15 to 30% of lookups timed out for 100 s. After 26 of 40 died, 1 first page in 60 of a key with 300 owners still timed out two minutes later.
- Seen: a page of 20 large records takes 5.7 s at the least upload cap, and `limit=100` of 36 does not end in time.
- Seen: kept soak seeds 166, 783, 11257 and 12042 have `lost` on some rolls of the dice, [for bugs that no fix can reach](lookups/r12-no-path.md#what-still-fails-by-chance).
- Seen: at the least upload cap, 10 of 40 soak seeds in which members die or restart had lookups of some key fail for over a minute (2000042, 2000074, 2000186 and 2000246 among them). [Their caps are full](overload/r13-overload-on-real-nodes.md#at-the-least-cap).

**Gateways and commands**
- A VPN that loses only its IPv4 routes may still count as the node's way out. A lease keeps the address that Kubo named in one IP version only.
- Seen: a malformed `--api` URL, or one of the form `http://TOKEN@host`, is still printed with its token.
- Seen: after a restore, a client's stop is ignored if its announce came after the backup. The record lasts up to 40 minutes.
- Seen: a key that was withdrawn and provided again under 3bba735 gets its earlier lease back after the upgrade.
- Seen: `provide --once --ttl 2s` of a long list waited 90 s and exited 3 with nothing queued. The progress bar of a list counts keys that are only findable.
- Seen: `invite` gives no warning when nobody has answered and it passes on the peers that it was given. `--host 0.0.0.0` is accepted and `--host [2001:db8::1]` is not.
- Seen: qBittorrent gets only 50 torrents announced in 30 s.
- Just after a start, an offer without addresses under a leased key may be saved without the node's own, until the next sweep.
- One key whose record has no room for Kubo ends each of its rounds.
- Seen: after Kubo restarts on another port, its records keep the old one until its next round. What is added while the node is off waits for that too.
- Seen: an announce under a clock that is an hour slow is lost at a restart with the right one, until the client announces again.
- Readers pass on 4 addresses of an owner, so one address by hand hides a fourth client. A client beside the node that announces in IPv6 keeps the node's IPv4 address.
- `Provide` with a context that has ended does nothing, and gives the same error as when the publish goes on.
- Just after a start, before the vote on the IPv6 address, an IPv6 offer under a leased key may be refused, or withdrawn for a moment.
- In a network of several zones, a link may again name its peers in one IP version only.
- Kubo's public address is frozen into its lease if it provides between a change of address and the node's vote on it.
- Where the estimate is 8 members or more and fewer answer, every lease is published again at every sweep.
- The reader's own record counts as online, so further pages are not read for it. A starved download may not get through its 200 records in 10 s.
- Seen: qBittorrent sends no stop for a torrent that is paused while its first announce is unanswered.
- A magnet link that is copied from a client with `?unread=1` keeps its receivers from being published as seeds.
- The tracker's introductions speak only TCP.

**The node at home**
- Seen: a running member without a raise did not say `outdated` for 5 minutes after 27 of 32 had it. An old link with the same difficulty may undo a raise's postponed date.
- Seen: a config file with a byte-order mark is refused.
- In a depleted network a member whose port closes does not step down for two days, and so may not hand over what only it holds.
- With two live members and 40 lapsed, one wrong clock may have their clocks counted as refused for a while.
- Seen once: a founder that never had a bootstrap peer, restarted with a list whose peers were off, said `unintroduced` among 50 members.
- A link in a config file or a container's command replaces a newer link's peers at the next start. A node of 3bba735 passes on a link's old count of members.
- Seen: a second node in a lone founder's home, behind a router without NAT loopback, does not connect although mDNS is on.
- Seen: members whose only open address is IPv6 all stay clients until one that is open in IPv4 has IPv6 too.
- With a raise at short notice that under two fifths have taken up, a fresh link counts members whom a newcomer will not list.
- A forged flood may keep a peer from being found reachable, since knocks earn no pass.
- Seen once: a running owner behind a NAT was offline for 90 s after the ports of 20 members around it were closed.
- Seen: with most members just switched off, a node takes 65 to 170 s to notice its router's new address.
- If the first, empty `leases.jsonl` cannot be made, nothing may try again until there is a lease.
- Behind a router that rewrites source ports, a forwarded port may never make a member.
- Where a file system cannot keep mode 0600, the first start works and every later one is refused.

**Not searched yet:** the image, the services for macOS and Windows,
liars in a real network of several zones, and liars against a hand-over on real processes.
