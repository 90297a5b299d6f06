# N4: a dead IP version or address was never given up, and replies left from the wrong address

**Found by** a tester of home networks, on real processes.

**How it showed.** A node whose IPv4 had stopped working never used its IPv6. The only member with IPv6 published its first address for ever. Nobody behind a NAT could join through a server's second address.

**Cause.** A version counted as working from its first reply on. An address that a member had taken from its machine could be corrected only by voters, and there were none. And a socket that listens on every address lets the kernel choose each datagram's source.

**Fix.** After 8 polls in a row go unanswered in one version while the other is answered, the other is preferred. After 24 the address is given up, but only if nobody has come to it, most polls are answered, and enough members have that version. So Sybils who outlive the honest cannot shut the last holder by answering in one version. One reply undoes either.
An address that nobody can vote on follows the machine's. On Linux, a reply names the address that was asked as its source.

**Test.** `TestAPeerWhoseIPv4StopsWorkingTurnsToIPv6AndBack`, `TestTheOnlyMemberWithIPv6FollowsItsMachinesAddress` and `TestEveryReplyNamesTheAddressThatWasAskedAsItsSource` in `internal/dht`, and `TestAReplyCanLeaveFromTheAddressThatWasAsked` in `internal/host/udp`.

**Cost.** A control message with each datagram of a socket that listens on every address. On macOS and Windows the system still chooses the source, since nothing could be tried there: a server with two addresses needs `--listen ADDRESS:7500`.

**Still open.** Where fewer than 8 members have an IP version, a dead address in it stays announced and published, since so few may all be off or lying.
`TestADeadAddressIsGivenUpThoughFewMembersHaveItsIPVersion` in `internal/dht` is expected to fail. In its twin, `TestTheLastWorkingAddressInAnIPVersionIsKept`, the member gets the same datagrams and
is the last way in for peers with only that version. A dead address beside a working one costs a reader one dial, so it is kept. With 12 such members in place of 5, the address is given up.
