# N1: a running peer was called offline

**Found by** a tester of home networks, on real processes, and the audit.

**How it showed.** Readers were told `online: false` for a member that had slept for 45 minutes, for one whose datagrams were 2 s late, and for some clients that had only IPv6.

**Cause.** There were three.

- Timers go by the monotonic clock, which stands still in a suspend. So the announcement that was due at a date came late by the length of the sleep.
- A member sent no heartbeats. Its witnesses fetched one on demand, waited a second, and took silence for proof.
- Witnesses were chosen whatever their IP version, so a peer could have none that it could send to. They denied it all the same.

**Fix.** When the wall clock has run ahead of the monotonic one, the core brings all its timers forward, and `Clock.Since` counts that time. A suspend is then a pause like any other, for every part.
Outside the core, the port mapping is checked every 30 s by the wall clock.

Every peer now sends heartbeats. The other way was to say "unknown" until a member had missed several fetches. But then the first reader to ask about a stopped member would never be told that it is offline.
Within the 2 s that a reader waits, only evidence from before tells slow from stopped.

A peer's witnesses now include up to four *bridges*, who have both IP versions. They can show a heartbeat, and their denial does not count, since a liar could become one from afar.
A witness that has been away or is strained denies nobody.

**Test.** In `internal/dht`: `TestWhatFellDueDuringASuspendIsDoneOnWaking`, `TestAMemberThatTurnsSlowIsNotCalledOffline`, `TestAClientIsOnlineThoughNoMemberAroundItHasItsIPVersion` and `TestWitnessesThatWereAwayDenyNobody`.
`TestMembersSendNothingToBeSeenOnline` demanded the cause, and now holds members to the bound that it held clients to.

**Cost.** A member sends and receives 70 B/s more. A stopped member is offline after up to 65 s, as a client is, where it used to be at once. A clock that is set forward ends the calls in progress, as a pause does.
The bytes of the protocol are the same. A peer whose bridges are all silent or lying, or that has none among the closest 256 members, can still be called offline.
