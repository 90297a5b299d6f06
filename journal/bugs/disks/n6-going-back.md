# N6: the earlier release called an upgraded folder corrupt

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After any run of the new core, 4aabb97 refused to start, and advised moving the store away. That loses every offer and mark.

**Cause.** Held copies and marks had grown, and the shelf of peers had new keys, under the same format number. That release takes whatever it cannot parse for damage.

**Fix.** It does pass over shelves that it does not know. So the log now has each entry in the form that it knows, and the rest on shelves of its own (`internal/host/store/forms.go`). The core sees no difference, and older logs are read as before.

A log whose head is whole and names a later format, or whose entries are whole and cannot be parsed, is now called that of a newer release, with no advice to move it.
The guides say how to back up, restore, upgrade and go back. `packaging/test` makes and restores a backup of the Debian package's folder, without systemd.

**Test.** `TestGoingBackToTheLastReleaseLosesNothing` in `cmd/lanternway` runs both programs. In `internal/host/store`: `TestTheFirstReleaseSeesEachEntryInItsOwnFormAndThisOneTheWhole` and `TestALaterFormatIsNotCalledDamage`.

**Cost.** A change of format: 11 bytes more for each held copy and each mark. Going back forgets the lists of members, the subnets that copies came from, and the floors that stand in for marks beyond 100,000. A log that 3bba735 wrote is compacted into this form at the first start, which takes one more reading of the log at every start.
