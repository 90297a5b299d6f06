# G8: BitTorrent clients did not meet

**Found by** a tester of the gateways.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A bound Transmission got 403 | Only a loopback source was local | The machine's own addresses are too, at a listener on loopback | "every door checks the way out" in `interop` |
| aria2 with a magnet link got no peers beside 300 seeds | It calls itself a seed, and all seeds shared one ration | A ration for each client, up to 8 | `TestOneClientsSeedsDoNotUseUpAnothersRation` |
| With the guide's flag aria2 never asked | It tries an added tracker only after the others fail | The guide excludes those | "the guide's flags for aria2" in `interop` |
| A later seeder was missed behind 39 who waited | The watch read one page | A download that still has nothing reads up to 200 owners, and gets seeders first | `TestASeederIsFoundBehindAllWhoWaitForIt` |
| Only 10 hybrids were watched | Each took two places | 40 places | `TestTwentyHybridsAreWatched` |
| Dead ports pushed out a live client | A client was known only by its port | A program's announce ends its leases at ports that are closed, and a fifth client replaces one that does not shake hands | `TestDeadPortsGoBeforeALiveClient` |
| A seeder beside a downloader was not counted | Any downloader marked the record | It is marked only if nobody seeds | `TestARecordIsMarkedOnlyIfNoClientSeeds` |

**Cost.** Starved downloads may take 40 lookups every 35 s and not 20, each of up to ten pages in a large swarm. Seeds' lookups may reach 18 a second if many ports announce. A machine that both seeds and fetches counts as one seeder.
