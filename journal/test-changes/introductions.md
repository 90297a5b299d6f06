# Tests changed with introductions

| Test | Change | Why | Commit |
|---|---|---|---|
| `TestScrapeTellsSeedersFromDownloaders` | It wanted 19 of 60 hashes counted. It now wants the 45 that a node of five lookups a second manages, within ten seconds | The ration for scrapes is gone, and the bulk lookup sets the pace | 01bcf897 |
| The wire's vectors and examples | A heartbeat has `ways`, and there are four more messages | The layout changed | b64dd2fc, 01bcf897 |
| The layers of the core | `intro` is a layer above `presence` | It is new | b64dd2fc |
| The fakes of `tracker` and `ipfs` | They have the new methods. The tracker's refuses watches, so the older tests of waiting downloads now hold the fallback to the same limits | `TestADownloadWaitsForItsSeederWithoutLookups` covers watches | 01bcf897 |
| `newTracker` in the tracker's tests | Its `introduce` does nothing | It really dialled the made-up client, which hung a test on virtual time | f657b5d4 |

These new tests were changed after they had first run:

| Test | Change | Why |
|---|---|---|
| `TestIntroductions`, hidden programs | It counted every packet from the home, and now counts those from the node's port or the client's | It caught one datagram of a knock's length, which any node may be asked to send. With the rule of evidence taken out, all three stories fail |
| `TestNATMatrix`, a seeder's router without a firewall | The pair had 45 s to be told of a failed introduction. It now has 6 minutes to be told the cure by its client, and `find` need not say it | The nodes can meet where the programs cannot, and qBittorrent announces again only after five minutes. **This is less strict.** Pairs whose routers change ports must still be told within 30 s, by both |
| `TestALyingWitnessCannotAimAProviderAtAVictim` | The victim may get 228 datagrams for 1,000 rings, and not 114 | A provider now takes twice as many rings from one witness, so that forged callers cannot use up the share of real ones |
| `TestADownloadWaitsForItsSeederWithoutLookups` | An hour may take 5 lookups, and not 1 | A watch is backed by lookups for two minutes |

## With the order of dials

| Test | Change | Why | Commit |
|---|---|---|---|
| `seederComesLater` | It takes the seeder's client too, and has a third story | Transmission as the later seeder had not been tried | a4bd773e |
| The wire's vectors | A Wish gained a byte of flags, and lost it again | The flag did harm | e59f6d43, 2349b0c2 |
| `TestOnlyTransmissionWaitsForACallerThatIsLate`, and the checks of that flag in two other new tests | Removed | They tested the flag | 2349b0c2 |
| `TestInviteBlockAndChangeTheCap` and `TestAClubLooksAliveAndItsFounderAttachesAClient` | They also copy the link, and attach a real qBittorrent by its URL | No browser had tried those | 8e506bd8 |
