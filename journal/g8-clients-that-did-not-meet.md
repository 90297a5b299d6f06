# G8: BitTorrent clients did not meet

**Found by** testers of the gateways and of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A bound Transmission got 403, and so did this machine when the API was on a LAN address | Only a loopback source was local | The machine's own addresses are too, at a listener on loopback or on one address | "every door checks the way out" and "the API on the LAN" in `interop` |
| aria2 with a magnet link got no peers beside 300 seeds | It calls itself a seed, and all seeds shared one ration | A ration for each client, up to 8 | `TestOneClientsSeedsDoNotUseUpAnothersRation` |
| With the guide's flag aria2 never asked | It tries an added tracker only after the others fail | The guide excludes those | "the guide's flags for aria2" in `interop` |
| A later seeder was missed behind 39 who waited | The watch read one page | A download that still has nothing reads up to 200 owners, and gets seeders first | `TestASeederIsFoundBehindAllWhoWaitForIt` |
| Only 10 hybrids were watched | Each took two places | 40 places | `TestTwentyHybridsAreWatched` |
| A later seeder was missed when the router mapped another port | The node dialled the announced port on this machine | On Linux it dials the port at which the announcing process listens | None in `make test`; tried with qBittorrent and a NAT-PMP stand-in |
| Dead ports pushed out a live client, or outlived a stop | A client was known only by its port | A program's announce ends its leases at ports that are closed, and a fifth client replaces one that does not shake hands | `TestDeadPortsGoBeforeALiveClient`, `TestAClientThatChangesItsPortLeavesNoLeaseBehind` |
| Two machines' clients on one port were one | The same | Another machine's address is part of the name | None in `make test`; tried with two aria2s |
| A seeder beside a downloader was not counted | Any downloader marked the record | It is marked only if nobody seeds | `TestARecordIsMarkedOnlyIfNoClientSeeds` |

**Cost.** Starved downloads may take 40 lookups every 35 s and not 20, each of up to ten pages in a large swarm. Seeds' lookups may reach 18 a second if many ports announce. A machine that both seeds and fetches counts as one seeder.
