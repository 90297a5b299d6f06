# R12: lookups among the dead filled the survivors' upload caps

**Found by** the soak, in simulation: seeds 1000676 and 1000708 at the default cap, and 1000702 and 1000709 at the least.

**How it showed.** Minutes after most members had died, lookups still timed out or were refused as busy, and records counted as lost.

**Cause.** Every lookup found out for itself that the dead were dead. It asked each of them up to three times, asked 40 more for lists, and had relays ask 64 times, who then asked in turn. That is over 200 requests and 70 kB,
to members that had missed dozens in a row. One and a half lookups a second filled the default cap, and each that failed was tried again.

**Fix.** A member that has missed 10 requests in a row is *long gone* (`routing/gone.go`). All of a peer's lookups together, and its work as a relay, then send it one request in 5 s, and otherwise count it as silent.
Asking it through others is rationed in the same way, but only after that has failed in 10 different seconds, since it may be blocked from this reader alone. One answer ends either. Known liars are no longer chosen as relays.

Two kinds of lookup still ask everyone. A publisher must know whom it has passed over. A reader that has heard nobody must not rely on tries that may never have left.

**Tests.** `TestLookupsAmongTheDeadSendLittleMoreThanOrdinaryOnes` in `internal/dht` counted 216 packets before. `TestAMemberThatWasLongGoneIsSoonAskedAgain` and `TestABusyReaderStillFetchesFromASurvivorThatItIsBlockedFrom` guard the other side.

| Seed | Lookups that succeeded, before | After |
|---|---|---|
| 1000708 | 78.9%, 14 lost, a storm | 96.3% |
| 1000709 | 91.8% | 98.6% |
| 1000702 | 94.2%, 2 lost | 96.7% |
| 1000676 | 82.2%, 3 lost, and stopped for a storm | 78.8% of the whole run, and 2 lost by [newcomers without a path](r12-no-path.md) |

**Cost.** A reader may go up to 5 s without asking a member that has come back, which is well within the minute that freshness allows. A reader that makes one lookup in 5 s or fewer saves only its repeats.
Liars that have not been caught can keep the relayed requests as many as before, by answering them. Each silent member takes 8 bytes more. No format has changed.
