# R13: on a starved machine, publishes ended 10 seconds after their deadline

**Found by** `make audit`. With seed 61 its play `rush` had 3 writes without an answer in 70 s.

**How it showed.** That history was not kept. The play was run again with 400 busy loops on the core that it squeezes its nodes onto, in place of the other plays' nodes. Seven writes that began in the squeeze then took 62 to 69.6 s, and ended long after it.

**Cause.** A publish's minute began only when the call reached the core. Before that it can wait for locks, for the leases' disk, or for the node to start.

**Fix.** The minute runs from when the API reads the request, or a Go call reaches the driver.

**Test.** `TestAPublishThatIsLateToReachTheCoreEndsByItsDeadline` in `internal/driver` failed before. In one more run of the same play, no write that began in the squeeze took over 61.3 s.

**Cost.** Such a call has less time to be saved. A node that is not running at the deadline still answers late.
