# R13: on a starved machine, publishes ended 10 seconds after their deadline (open)

**Found by** `make audit`. With seed 61 its play `rush` had 3 writes without an answer in 70 s.

**How it showed.** That history was not kept. The play was run again with 400 busy loops on the core that it squeezes its nodes onto, in place of the other plays' nodes. Seven writes that began in the squeeze then took 62 to 69.6 s, and ended long after it.

**Cause.** A publish's minute began only when the call reached the core. Before that it can wait for locks, for the leases' disk, or for the node to start.

**Fix.** One is left to land: counting the minute from when the API reads the request. With it no write that began in the squeeze took over 61.3 s, in one run.

**Test.** It has none but the audit, since virtual time cannot starve a lock. The fix has one.
