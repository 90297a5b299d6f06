# P8: a member that was cut off said "the withdrawal is in effect"

**Found by** a tester of the clients.

**How it showed.** In a community of 4, a member without a link answered `findable: true` within 2 s. No other peer had the record.

**Cause.** Among fewer than 8 members any receipt would do, and the node's own is one.

**Fix.** It takes another member's receipt if any other is listed. The only member says findable once some peer has been heard from since the call began, and otherwise fails after 10 s.

**Test.** `TestAMemberThatIsCutOffDoesNotCallItsRecordFindable` in `internal/dht`.

**Cost.** On the only member a call takes a few seconds, until a client next asks it something. While all other members are listed and off, a member cannot say findable, though its clients do find the record.
