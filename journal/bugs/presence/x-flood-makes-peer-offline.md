# A flood from forged addresses had a running node shown as offline

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One forger flooded the 16 members nearest to an owner behind a NAT, partly from the owner's address. Readers got `online: false` for as long as that lasted.

**Cause.** The witnesses turned its heartbeats away with the flood, and then denied having had any.

**Fix.** An endpoint notes whose requests it has turned away, and when it has had the system thin a flood. For a heartbeat's lifetime after either, a witness says that it cannot tell.

**Test.** `TestAWitnessThatHasTurnedAPeerAwayDoesNotDenyIt` in `internal/dht` failed before.

**Cost.** 6 kB on a node that has turned a request away. Whoever floods a stopped peer's witnesses can keep it unknown.
