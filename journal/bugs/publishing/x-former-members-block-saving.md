# Members that had become clients kept their home from saving anything

**Found by** a tester of the core, on real processes.

**How it showed.** The 20 closest to a key ended up behind a firewall, and went on as clients. Its publishes timed out, though 24 members served.

**Cause.** They stay listed for half an hour, and their firewalls let in the members that they talk to. They refused as catching up, and each counted as half a member passed over, for good.

**Fix.** A client refuses a Store with a reason of its own, and a publisher leaves it out, as the promise does. A liar gains nothing by saying so, since Sybils who do not sign do not count either.

**Test.** `TestMembersWhoHaveBecomeClientsDoNotStopAPublish` in `internal/dht`.

**Cost.** A new reason, 7, in the protocol. Earlier releases take it for "busy", and so count such a peer as a whole member, where it was half of one.
