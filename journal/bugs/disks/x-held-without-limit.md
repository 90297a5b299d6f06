# `HeldSoonest` returned nothing for the largest limit

**Found by** a tester of the clients.

**How it showed.** With `math.MaxInt` it gave no records and no cursor, though it counted 17.

**Cause.** It asks for one more than the limit, which overflowed.

**Fix.** It stops at the largest number.

**Test.** The test of `HeldSoonest` in `holdings_test.go` failed before.

**Cost.** None.
