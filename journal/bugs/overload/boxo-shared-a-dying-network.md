# The test with boxo's client got a time-out for an absent key

**How it showed.** Once, on a busy machine, `TestClients/boxo` got 504. The log of that run is lost, so I looked for what can cause one there.

The stories of `TestClients` share one network of 12 members. Each adds its own nodes at the start, and kills them when it ends. A probe did the same with 45 nodes on real processes, on five busy cores, and asked for absent keys throughout.

| The probe | Time-outs | Cause |
|---|---|---|
| 32 of the 45 leave within 30 s | 3 of 835, all in the first 5 s | The homes are mostly newcomers, and unsure |
| 41 leave within 15 s | 6 of 83, of 8 s each, and boxo's tests failed too | Under a third of the members are left, and lookups wait until the polls have shown that the rest are dead |

**Decision.** Both time-outs are what the documents promise, and the second cannot be avoided without trusting Sybils. The other stories repeat their lookups. boxo's tests are about formats and ask once, so they now have a network of their own.
Repeating their calls instead would have hidden a router that times out on a calm network.
