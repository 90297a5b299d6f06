# X2: a small network under an upload cap stayed jammed after an outage

**Found by** the soak, and then by a model that tested overload on real processes.

**How it showed.** When 48 of 60 members with the least cap had left, the other 12 stayed at their caps. Lookups failed for minutes, and renewed records expired.

**Cause.** Failure raised the load in three ways.

- A lookup that heard too little drew 20 or 40 more controls in each round. In a small network those were the members who had just had no room.
- Each dead member was tried every 5 s, directly and through two relays, whatever the cap and however many they were.
- A publisher forgot whom it had waited out after a minute, and then sent each of the dead a dozen copies over 22 s again.

**Fix.** A member counts as a control once, and without a further request if it has been asked the question (`lookup/controls.go`). Tries at the long gone share one budget (`routing/gone.go`).
A publisher goes by the same record of who is gone as a reader, and sends each of those one copy. If any of them answers, all are asked as usual.

**Cost.** Beyond the budget, a reader may go 30 s without asking a member that has come back, where it was 5 s.

**Tests.** `TestSurvivorsUnderTheLeastCapRenewAndFindTheirRecords` in `internal/dht`, in which 49 of 420 lookups failed before, and `TestAControlCountsOnce` in `lookup`.
