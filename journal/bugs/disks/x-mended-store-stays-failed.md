# A store that was written anew while no write was waiting stayed failed

**Found by** testers of the clients and of the operator's tools, on real processes.

**How it showed.** A node was out of file descriptors for 3 s when its log was compacted. It wrote the store anew, and still failed every publish and renewal with the old error, until it was restarted.

**Cause.** Only the report of a finished write ends a failure, and the driver made none if the new store had covered no waiting write. A core that has heard of a failure makes no further ones.

**Fix.** The driver reports every store that it has written anew.

**Test.** `TestAStoreThatIsMendedWhileNoWriteWaitsIsUsedAgain` in `internal/driver` failed before. The tester's script passes.

**Cost.** None.
