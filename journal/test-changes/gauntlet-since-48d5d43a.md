# The gauntlet's inputs and the lab's tests, since 48d5d43a

| Test | What it demanded | What replaces it | Why that is as strict |
|---|---|---|---|
| Every real run | Nodes started with `--bootstrap`. Among several zones all were also told the size, even the marooned | Nodes start by a link. The marooned get `--bootstrap` alone, at any size | It is easier for ordinary newcomers in one zone, who now have a count and an inviter, as users do. It is harder for the marooned among several zones, who caused both failures. `--set link.count=0` starts every node by `--bootstrap` |
| `gauntlet` | Nine steps of load from 16m, and 18 bounds | The same steps from 17m, and a tenth. The minute before them has light clients and gateways, with 8 more bounds | No bound, rate, seed or event is gone. The steps begin a minute longer after the partition. The new peers change who is drawn for its smaller side, but not the share |
| `gauntlet` in the simulator | A settled start, with a count for everybody | A grown start, with the real run's links | The peers now earn what they were given |
| `world` | Its bounds after a warm-up of 30 s | The same bounds after 5 minutes | Upkeep is higher by then. Peers have also had longer to learn who is silent, which may shorten waits |
| `TestMembersAreTheSybilsAndThoseWithoutANAT` | The first start is told 0 members, and one after the setup 380 | `TestANodeGetsALinkUnlessItCanReachNoHonestContact` | It demands no link for the first start, and 375 to 385 at the end of the warm-up, since churn has begun by then. It also checks every start's inviter, and who is marooned |
| The storm watch | Allowed 10,000 packets for the start of a light client | Allows none | A light client does not join |
