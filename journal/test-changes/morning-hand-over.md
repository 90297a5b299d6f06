# The script for the morning's hand-over

`absences/morning_hand_over` had 12 of 32 members save 2,500 records. Since [the roll call](../roll-call.md) so few save nothing, and the script failed in set-up.

It now waits until those records are findable. The first 3,000, which all 32 members are there for, must still be saved. Its load, times and checks are unchanged, so no key of either kind may be denied.

It was run twice at cda7f7a5, and neither run had a denial. The hand-over took 55 s and 76 s against a bound of 60, so the second run failed by [that open bug](../../docs/bugs.md#after-many-members-have-come-back).

A model that ran the earlier testers' scripts made this change. Nobody else has checked it.
