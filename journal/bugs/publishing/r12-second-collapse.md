# R12: an owner did not notice a second collapse

**Found by** the soak, in simulation: seed 794.

**How it showed.** Churn had left two fifths of the listed members alive, and then an accident took every holder of an update. For over a minute the last member served the version before it, while the owner was up.

**Cause.** An owner offers its records again when the share of members who answer falls by three tenths, and it had little more than that to fall. Its polls were also minutes old. An earlier
[fix](../lookups/k9-polls-after-a-collapse.md) had stopped lookups from asking for more once under two fifths were answered, to save the budget.

**Fix.** Lookups ask for a whole new set of polls at any rate if chance does not explain their controls. A fall to under half of the usual rate counts as a collapse too.

**Test.** `TestAnOwnerNoticesASecondCollapse` in `internal/dht`.

**Cost.** Where few members answer, chance now and then has an owner offer the last hour's versions once more.
