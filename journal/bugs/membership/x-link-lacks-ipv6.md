# A link named its peers in one IP version only

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Ten members all served in both versions. A machine with only IPv6 could not join by a link from one of them, nor by a new one.

**Cause.** `Invite` took the address at which each peer had just answered.

**Fix.** It adds the address that the peer has announced in the other version. If none of the six has one, it adds a seventh who has.

**Test.** `TestAnInvitationHasPeersInBothIPVersions` covers the new choice. Only the tester's script, in network namespaces, was seen to fail before.

**Cost.** A link can be nearly twice as long.
