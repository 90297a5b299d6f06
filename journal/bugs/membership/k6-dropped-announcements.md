# K6: an announcement was dropped, and not repeated for 20 minutes

**Found by** the testers of records and of networks, on real processes.

**How it showed.** A member was not listed, so that its records were lost or it was called offline, after a restart at a new address, a third set of addresses in ten minutes, or a start with a fast clock.

**Cause.** A member announced once, and took it that this had worked. Gossip pulls only from listed members, so nothing mended it. Three things made an announcement fail. Receivers dropped it while they were still
trying the member's old address. An epoch has only two dates to give, and the third announcement reused one. And a date from a fast clock stayed in the member's own list, where it outranked every true one.

**Fix.** A member asks three others how they list it: 6 s after a change, an absence or the discovery of new members, and then at gaps that double up to 5 minutes, or 30 s while nobody has it right. It tells each
who has it wrong. If one shows an announcement that it signed before it lost its disk, it signs above that. Receivers try each announcement by itself. A member without a date left announces when its next epoch begins,
and calls nobody offline until it is listed as it is. A date too far ahead to be accepted outranks nothing.

**Tests.** In `internal/dht/listing_test.go`, one for each of the three cases. `TestAMemberAnnouncesUntilItIsListed` and `TestAMemberThatHasLostItsDiskOutdatesWhatItSignedBefore`.

**Cost.** Three Syncs every five minutes, about 5 bytes a second, and some 20 after each change. A third move in one epoch still waits for up to ten minutes, since that limit is what bounds gossip.
