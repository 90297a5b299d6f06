# Stopping at a few live providers

**The problem.** The tracker, the router and `get` checked every owner on a page, though they need a few. In the cut-down `deployed` that doubled a lookup's packets, and waiting for the last checks lengthened its tail.

| Simulated, on seed 74 | Every owner | Five are enough |
|---|---|---|
| p50 and p99, in ms | 539, 1,392 | 522, 1,178 |
| Packets and kB that the checks add | 95, 18.2 | 51, 9.5 |
| Running owners who are left unknown | 0.3% | 40% |
| Answers that begin with an owner who is online | 100% | 100% |
| The p99 until the first is known to be online, in ms | 700 | 732 |

**The aim of 1,000 ms is missed.** In over half of a sample of the slowest 2%, an owner was online within half a second and the checks sent little, so the page itself was probably late. The page alone had a p99 of 1,178 at 48d5d43a.

Checking five at a time would take several round trips on a page whose owners have mostly left. So the first failure has all the others checked at once. Once anyone is online, no check is waited for beyond 1.5 patiences, since "offline" only moves a record to the end.

It is the caller's choice, since `find` and `rare` show each owner's state. A starved BitTorrent client needs a seeder and not just anyone, and a filtered request to the router may pass none of the five, so those still check all.
An attacker whose own owners are among the first checked can keep honest ones unknown. They are still returned, behind its own.
