# Leads on addresses and owners

A model tested the fixes for AD1 to AD7, LM1, LM5 and IP1 to IP5, and the upgrade of a withheld program. A lead is not a known bug. Its scripts are not in `lab/scripts`.

## What held, on real processes

- The saved records of Transmission, qBittorrent, aria2 and Kubo stood through ten seconds without DHCP: with IPv6 and without, and with the first three bound to the LAN address or to IPv4.
- A new temporary IPv6 address published no client that was withheld as `half-covered`, while the members with IPv6 answered.
- Thirty light clients that came and went did not make a restarted member step down.
- Four [scripts for VPNs](../test-changes/owners-and-addresses-since-protocol-4.md#four-scripts-for-vpns) pass.

## Seen on real processes

- A PUT with another port, without an IPv4 address, gives 503 and has the saved offer withdrawn. Readers get 404 until the address is back. It was the same at 46615e54.
- With 8 of 15 members off and 3 lying, four of eight renumbered homes still published their old address after three minutes. That was one run of two with the fix for faked pools, and the one run at 46615e54.
- After several changes of its IPv6 address in two minutes, a node was without one for over 20 s after its voters were back. It had probably used up its budget of polls.
- In a network that was seconds old and whose member had just moved into a VPN, five lookups in a row did not settle. That was one run of three.

## From reading

- A client is published while a half-covering VPN's machine has no IPv6 route, as during a reconnect, and its key leads to the home afterwards.
- An undecided lease counts as exposed. So a renewal of the user's that falls due then, while IPv4 is unknown, may be signed as a withdrawal.
- A renewal while IPv4 is unknown leaves a record with only IPv6. If the machine is then switched off, it stays so.
- While IPv4 is unknown the heartbeat lacks it, so a reader who asks who is online may get a record without an address.
- A witness ignores the second copy of a heartbeat, also when that comes in the other IP version. It then introduces by the path of the first.
- Behind a pool, any address in the /24 keeps the standing one. So after a move from a pool to one address in its /24, silent voters may keep the old one.
- A member who is new to the list is its own witness against an aged proof. So one liar who joins again and again at new addresses may overturn that.
- Liars who are a fifth of all members may be most of those with IPv6, and then win the vote after each new temporary address.

## Only read, and not run

The order of renewals (LM1), the library's limit (LM5), IPNS (IP1 to IP5), UPnP, the housemate's knock and the upgrade. Reading found nothing that their pages do not say. No history was recorded under load.
