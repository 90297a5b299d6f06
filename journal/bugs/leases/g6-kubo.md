# G6: Kubo lost saved records, or hung

**Found by** a tester of the gateways, with Kubo.

**How it showed.** Over the limit, a round renewed a third of the saved records. With a `max_lifetime` under 22 hours files vanished between rounds. In an outage a provide took a minute for every 8 keys. In a private network, container addresses crowded out the useful one.

**Cause.** The router counted on Kubo to heed its answers. Kubo ignores the lifetime that it is granted, and gives up its whole round at the first error. The call had no deadline, and addresses were ordered by length alone.

**Fix.** A lease lasts as long as was asked, and the table renews its record. When a call fails, the program's other leases are extended as if it had asked for them. Those that it then never names give way to new keys, so that unpinned files cannot keep it over the limit.
A provide ends at the first failure, or after 59 s. Private and loopback addresses come last.

**Tests.** In `ipfs`: `TestARoundThatIsCutShortLosesNoRecord`, `TestAProvideEndsWithinAMinute` and `TestALeaseIsNotCutToTheNetworksLifetime`. In `lease`: `TestALeaseMayOutliveItsRecords` and `TestFitPutsFirstWhatReachesFarthest`.

**Cost.** A failed round publishes all of the program's records again, unpinned ones too. A Kubo that stays over the limit may have another 1,000 published from one day to the next. Short lifetimes cost a publish for each half of one.
