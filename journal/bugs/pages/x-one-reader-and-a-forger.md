# One reader could make a key hot, and a forger could use up a reader's places

**Found by** reading the code. Neither was tried on real processes.

**How it showed.** A holder called a key hot once its answers took 48 kB a second, whoever had asked. So one reader of long pages sent all others to caches, which so few would never have had filled, and they lost seconds before they came back.
A cache lets 4 questions of one address wait, and a relay 16. Requests that were forged in a reader's name took those places.

**Fix.** Long answers make a key hot only while its readers are enough to pay for the fills. Requests without the address's [pass](../overload/n7-floods-and-victims.md) have places of their own, and at most half of all.

**Tests.** `TestOneReaderOfLongPagesDoesNotMakeAKeyHot` and `TestAForgerCannotUseUpAReadersPlacesAtACache` in `internal/dht/cache`, and `TestAForgerCannotUseUpAReadersPlacesAtARelay` in `internal/dht/lookup`.

**Cost.** Peers of 3bba735 show no pass, so together they have half of the places.
