# Leads since da7dc983

These are suspicions that models which tested the system had no time to follow. A lead is not a known bug. The scripts that are named here are in `journal/bugs/scripts` at 4460e890.

## The operator's tools

**Seen on real processes**

- With 8 members that have only IPv4, 3 with only IPv6 and one with both, a reader with only IPv6 timed out on withdrawn and absent keys, 60 and 120 s after the last change. The member with both was up (`ipv6.py --both=2 --four=8 --six=2`, one run).
- `provide` with 120 keys at `/ip4/0.0.0.0` on a node with only IPv6 had not ended after 30 s, while three keys fail at once (`blank.py`, one run).
- A light client whose clock is refused advises `--clock-offset`. It does not use `clock_offset` from the config file (`settings.py`).

**Tried, with nothing found**

These surveys only print what they see, and their exit codes judge nothing.

- `rolling.py`: 15 members went from 664b5929 to this build, four at a time, while two libraries were updated and restored. 664b5929 also opened a folder again afterwards.
- `clocks.py`: owners' clocks stepped by between minus 4,000 and plus 400 days, and were put right with or without a restart. Renewed offers, withdrawals and pointers were right 65 s later.
- `ipv6.py`: among 21 members of both IP versions, owners changed their version and updated. All readers got the updates.
- `blank.py`: offers at `0.0.0.0` and `::` came back when a lost IP version did.
- `settings.py`: a user who is not root ran seven config files. The one that needed a token had an address on no interface, and did not need it once the address was on one.
- A founder that minted a new identity before its own was copied in reported `store-lost`, and timed out as it should. Its script is not kept.

**Not tried**

The Debian package and its unit were only read. A long sleep was not run, apart from forward steps of the clock.

**Perhaps the harness's doing**

After `step` in `common.py` had put a running node's clock 2 or 8 minutes ahead, it refused most calls as busy for the minute that was watched (3 of 3 runs). With `--clock-offset` it did not. `step` moves only the process's clock, so any timestamps that the kernel puts on packets would look old, which a real step would not cause.

## Leads about clients and connectors at 25b87665

**Seen on real processes**

- If a tunnel gets its address before it is up, which is the order of `wg-quick`, a running qBittorrent 4.5 opens no socket on it. The node leaves its torrents published at the VPN's address until their next announce, and then withholds them as `bound`, though the user has bound nothing. The verdict is true to the sockets, but the advice does not say to restart the client. With the link up first, all is well. The tunnel was a veth pair, since this kernel has no WireGuard.
- qBittorrent announces a new port only after about 10 s. Five torrents that were paused 8 s after such a change were still found at the old port 25 s later, in one run. Probably no stop was sent. A pause after 20 s withdrew the torrent.
- When a VPN comes up under a running node, the address record and the torrents keep the home's address for about 20 s.

**Read from the code, and not run**

- `Driver.local` adds the router's mapped address to those from which `pioneer` and a lone founder's link choose. Under a VPN by policy routing, that may be the home's IPv4 address. miniupnpd would not map at the harness's reserved address, so port mapping was not tested.
- `checkStart` should refuse a full torrent whenever it has no lease, as after `withdraw` or after the node has been off for 40 minutes. rtorrent at its limit may be refused too.
- A forged stop may be believed for a minute after any one handshake has taken 4 s, since `isServed` says no while `muteUntil` holds. The same goes for forged starts.
- `endEarlier` runs before `disprovesStop` and `checkStart`. So an announce that is then disproved may already have ended a lease that the client holds under another port.
- A lease with `Public` is neither renewed nor ended by an announce that may be private. If only the URL with `?unread=1` stays, the record should remain until it runs out (C31).
- `AwaitsVPN` counts any confirmation of `left-vpn` for the peer, whatever its addresses. A round that Kubo makes while the VPN is down may then keep the home's addresses, and stay withheld once the VPN is back.
- `isHostedElsewhere` compares a URL's host as text with the owner's IPs, so a dynamic DNS name for the owner's own home counts as elsewhere.

**Tried without a find**

- Transmission with 30 seeds went through `attach`, a verify, a move, a new port, quick stops and starts, and removal. No real stop was lost.
- qBittorrent went through a recheck, a move, anonymous mode, `--undo`, a restart and removal. Bound to a VPN, it was withdrawn when that dropped and came back with it. It was published beside a Docker bridge and routing rules like Tailscale's.
- In both clients a public and a private magnet link were fetched after `attach`. Each was withdrawn with its metadata, and only the public one came back at the next `attach`. A hybrid's link never completed from aria2, so that case was not judged.
- Kubo's files were found under eight kinds of CID, and `ipfs pin ls` and `lanternway list` were read as lists. In a VPN with IPv6 shut off, the router gave only the VPN's address for a Kubo behind a closed port.
- In 63 rounds of offers, withdrawals, expiries, blocks and kills among 13 nodes, seven watches and a light client's list matched a model 5 s after each round. One key was a hybrid's link.

**Not tried**

The page was only read. The HTTP API was not given bad input, and no library of over 30 torrents was run.

## Leads from checked histories

All runs were at 25b87665. [Another page](../histories-at-25b87665.md) has the histories and their verdicts.

### Seen on real processes, and not cut down

- **A hot key stayed jammed for five minutes among 20% liars.** From its readers' first seconds, and before any fault, over half of its 72 lookups a second failed or took over 5 s, and the median node sent 80 kB/s. At 330 s it cleared, and the same load then took 30 kB/s, even through a pause and a loss of disks. The cores were 47% idle at the one time that was sampled.
  The options were `load4.py --seed=4410904 --nodes=180 --crowd=72 --hot-key=1 --rate=5 --bulks=0.03 --lights=0.3 --watches=15 --keys=40 --libraries=300 --writes=1.5 --calm=80 --faults=power,cut,pause,empty`. That network had 202 members, and the liars had only just joined, so many readers may have counted under the 192 that caches need. `hot-key-probe.py` has 215 members who are all listed first, and there 4,320 of 4,320 lookups were in time from the 60th second on, in each of two runs.
- **The rule `success` failed in three histories of 36 nodes,** with 1.5 to 2.1% of lookups failed or late on a healed network. In the one that was counted, nearly all were 503 "too busy", mostly from members that were still catching up. After all had lost power, every member sent at its cap of 100 kB/s, lookups took twice their usual bytes, and catching up took 60 to 130 s. The load was only 0.7 calls a second for each node, beside lists, walks and watches. It may be X2.
- **A library's owner on an empty disk saved under one key a second,** and was still catching up after 208 s, at its full cap. 106 words of three lists were unsaved after 120 s (seed 4410902). `lists-after-lost-disk.py` has no other load, and saved 320 in 30 s.
- **Renewed records lapsed on a healed network,** in 14 complaints, of which some count one version twice. One had a lifetime of 90 s and the rest of 30 s. In the three that were read, the receipts for the next version came late, as after a publish that took 26 s when 19 members had left. No reader was told "not found".
- A list for once that a backup caught unpublished got a new lifetime at the restore, which was 68 to 91 s too long, although it had been saved meanwhile (seed 4410901). That was earlier only read from the code.
- Two versions in seed 4410901 had only liars as their 8 closest signers, 30 to 45 s after 18 members came back on old disks. Whether honest members also held them was not checked.
- The rule `behind` did not catch `restarted-member-believes-liars-size`, probably because it needs a signer who has served all along.
- One member logged the false size of 2^30 while its clock was stepped back (seed 3887295), so a restart may not be needed for that bug.

### Tried, with no wrong answer

- Caches among 20% mixed liars, under a power cut, a partition, a pause and lost disks, gave no stale, missing or revived record on a healed network, in about 10,000 judged lookups. The steps of `explain=true` show that caches gave about half of the later answers.
- Libraries went through delegates among liars in every history, once with placed IDs.
- Power cuts that drop what was not synced lost no receipt and rolled back no reader, with or without `held`.

### Not tried

IPNS, IPv6, changes of IP address, added round trips, several zones, and a cut that tears or reorders writes within the device were not tried. No history had `held` and liars together.

## Leads from testing backups, upgrades, sleep and the Debian service

**Seen on real processes**

- A backup from protocol 1 or 2 is restored at another address, and the owner had given an offer at `0.0.0.0` another port since the backup. The node then takes the old machine's IP for part of the offer, marks it as renewed, and lists it as saved. `Unfill` gives up on purpose there, and the guide says to repeat such commands (`formats.py`, 6 of 6 runs).
- With 4aabb97 and 3bba735, an offer whose lifetime alone was changed after the backup becomes one for once, at the old IP (4 of 4 runs). Backups of 664b5929 showed neither fault.
- A node that restarts at a new address while it has a program's lease gives readers the old IP for 20 s, also those who ask who is online. `docs/online.md` says 10 s, and `docs/design/ledger.md` explains the wait (`moves.py --torrent=1` and `=2`, one run each).
- After a sleep of ten days in which nearly all members had moved, the sleeper's expired offers came back with the IP that it had left. They were right 65 s after it woke (`sleep.py --minutes=14400 --others-move=1`, one run).
- A first node that is restarted with a departed peer in `--bootstrap` reports `unintroduced`, although it has served before. That looks like S10 for a node that is not new (2 runs, by chance).
- A data folder or `names.jsonl` that belongs to root makes commands advise freeing disk space. With an unreadable `names.jsonl` the status says only `serving` (`owners.py`).
- The package says "To join a community" on a machine that is about to be restored, and a reinstall starts a service that was stopped by hand.

**Seen on a build with zones of 150 members**

- Among 340 members, two nodes that had just restarted took about 2 s for each lookup for a minute. The cores were busy with other work, so that may be the cause. No answer was wrong once a minute had passed (`zones.py`, one run). Unchanged programs have several zones only above 10,000 members, which was not run.

**Tried, with nothing found**

These surveys only print what they see, and their exit codes judge nothing.

- The README's commands worked in a fresh clone, and so did `make release`. `make test` was left out. `attach` had no client to talk to, and the new founder had no address to invite to.
- `service.py` ran the package under a real systemd 252 in namespaces, with the unit's whole sandbox. It covered an upgrade from 664b5929, aria2 under another user, SIGHUP, removal and purge, the guide's backup and restore on a second machine, a move with only the identity, a token and `interface`. It did not cover a reboot.
- `leaks.py` ran 13 nodes for 42 minutes with about 110,000 calls, of which 40,000 were abandoned. Descriptors stayed between 14 and 16, and folders under 2.5 MB. Most nodes went from 8 to 10 MB. The tracker's went from 18 MB at minute 6 to 22, and the one with abandoned lookups from 15 to 19, so a slow leak is not ruled out.
- `library.py`, for all four formats: a backup of 1,500 keys was restored at another address after renewals, an upgrade and changes, and was right then and 20 hours later.
- `pending.py`, for all four formats among 5 and 10 members: lists that were accepted while cut off took effect after an upgrade, a move and six kills.
- `large.py`: holders of 45,000 records of 29c9538, and 140,000 of 664b5929, kept all through kills during the upgrade. One of the latter that was restored without `held` served only once it had them all again.
- `first-release-bootstrap.py`: a member of 4aabb97 with a departed `--bootstrap` peer went on working after the upgrade.
- `owners.py`: no file that belonged to root made a node that is not root lose anything.
- `sleep.py`: after played sleeps of 10 hours, 33 hours and 10 days, with a new address, all offers, withdrawals, pointers, leases and a watch were right within 65 s.
- Real sleeps of 33 minutes, by 3 of 14 and by 9 of 17 members, were right 20 s after waking (`sleep.py --minutes=0`). In the first seconds the sleeper that had moved signed its expired offers with the IP that it had left.

## Leads from testing the fixes from da7dc983 to d9b9af7d

### Leads

- Since 40a5290c, doubts are weighed only after the marks are on disk, although the page was drafted before. `Whole` reads the latest polls, so a partition that heals during a slow write might end the doubt about an incomplete page. Three runs of lead-slow-disk-makes-page-whole.py did not show it. Keeping a doubt from either moment would rule it out.
- Since 78b19d9d, a member's first lookups after a night off can have a cursor on a complete page, or take 1.5 s to say "not found". That was so for 4 of 8 nodes that had just started, and for none of 4 at da7dc983. No answer was wrong.
- Since a90106bc, a lone founder that last ran with only IPv4, and starts with only IPv6 for 3 s, says `store-lost` even once its old IPv4 address is back. This was seen in one run of restarts.py.
- 144913f2 refuses `{"hash":"AAA","private":[]}` and `{"private":["PPP"],"hashes":["AAA"]}` as private, where AAA was published before. It also reports the second headings of `hash,size` and then `,hash` as a bad row, and so refuses the rows after them.
- The fixes 9639532c, 13dc1d99, 30ffee22 and a6b36eea were only read. They were not tried on real processes.

### A fault of the harness

A node whose wall clock is moved ahead by `step` refuses lookups as "too busy" for up to 44 s, at da7dc983 too, and its status blames the processor. The likely cause is that the kernel's timestamps on datagrams do not move with it, so that they seem hours old. This is not counted as a find.

### What held

- A founder of four that has lost its store ends its doubt once the others are back, whether they had stayed on, or been killed, paused or off for a night (lost.py).
- Twelve of 16 members that return from a pause, or with clocks 4 minutes slow, give no old version and serve as soon as before (returns.py).
- Communities of two, three and five with wrong clocks behave as at da7dc983 (small-clocks.py).
- Leases and offers for once keep their ends through 17 stories of steps of the clock (lease-steps.py). Those leases were new, so a lease that is prolonged by its age would not have shown.
- Offers for once, expired offers and withdrawals are right after a start under another identity (identities.py).
- A watch outlasts a stalled disk. A config file with a list for one value, and a network file that cannot be read, are refused with a clear message.
- Three checked histories of 26 nodes at 690b25d8, with pauses, a restart of all and moves, broke only the rule `prolonged`, and the cases shown were by up to 1 s. Their clocks were up to 5 s off, and that rule allows 4. da7dc983 breaks it too.

## Leads about the gateways' fixes at 10703912

**Seen on real processes**

- An owner whose clock is 8 minutes slow still takes its offers for once for live after they have run out for readers. After a move it published 50 of them again, and 26 counted as unsaved 30 s later. None did after a minute. Among 5 members all stayed listed as unsaved (one run each).
- A member whose VPN came up under it was still a client after two minutes, though the VPN forwarded its port. So was one that restarted inside it. The harness's NAT may be the cause.

**Read from the code, and not run**

- `mayBeFull` holds for any named key. That includes a paused torrent, and one that was named by `provide` and withdrawn, which the recorded cost does not say.
- `hasGainedAddresses` notes the addresses before Kubo has been asked, so one failed request is not repeated.
- A lease with a circuit from before c0160844 does not show that it may name the home. For a Kubo that is not attached, it may stay published in a VPN until the next round.
- A lone founder that remembers its home's address and restarts in a VPN may put that address in a link, since `mayHaveMoved` ignores private addresses.
- `pioneer` tries only one of the machine's addresses. With two interfaces on one LAN, that may be the one by which IPv4 does not go out.

**Tried without a find**

- Five owners with clocks from 560 s slow to 240 s fast renewed offers of 30 s to 48 hours for three minutes, across a restart with other clocks. No lookup missed (`slow-clock-renewals.py`).
- With a bad sector on a loop device, the oldest file of `held` was freed in 2 of 2 runs, and the one run that checked found the sector's records on disk after a kill. At da7dc983 the file was still there 80 s after the last update, and `/healthz` was 503 (`bad-sector-frees-vault.py`).
- A relay that the node had drawn stayed published in a VPN, and the file could be fetched. The user's own relay was withheld within about a second of the VPN's start, and stayed out through a restart and a drop, whether Kubo was attached or not.
- A full torrent in qBittorrent was published after `attach`.
- VPNs that are routed as by OpenVPN or `wg-quick` gave away neither the home's IPv6 address nor its mapped one.

**Not tried**

The changes to `libp2prouter` and to the order of PPP links were only read.

## Leads about the gateways' fixes at cb839f2a

**Seen on real processes**

- A machine without a VPN whose address is a private /32 loses its IPv6 address from a lone founder's link if the interface also has a second /32 or a link-local IPv4 address (`layouts.py --how=cloud-alias` and `--how=cloud-linklocal`). That is new, and is the recorded cost of 720bedf2.
- With IPsec's addresses and routes, the mapper asks the home's router, and a lone founder's link names the home's IPv4 address. It did so at 79999e06 too (one run each). The harness has no cipher, and its router maps for an address outside its LAN, so a real VPN may differ.

**Tried without a find**

- A founder's link had the mapped port and the IPv6 address at a plain home, beside Docker's bridge, with two default routes of equal or different metrics, with two links on one LAN, with a /32 alias, beside a mesh's interface, and with a lone /32 (`layouts.py`).

**Not tried**

Kubo was not run beside Docker's bridge or with two links. Only NAT-PMP was used for mapping.
