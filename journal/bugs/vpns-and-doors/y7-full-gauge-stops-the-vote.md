# Y7: a third of the downloads between two homes did not begin within 30 s

**Found by** a model that ran `make nat-matrix`, on real clients.

**How it showed.** 53 to 67 of 100 downloads began in time, where 99 had. The failures started after about 45 downloaders had come and gone.

**Cause.** A few of those downloaders had forwarded ports and had become members, so from then on 9 of the 21 listed members were dead. A new downloader's node polls in a burst, and half of its polls went unanswered. That made its gauge saturated, which stopped all polls but the routine one every 6 s, for half a minute.

The same polls carry the vote on the node's address. A program is neither published nor introduced to a seeder until eight replies have confirmed that address, and the gateway waits 5 s for them. So no introduction was made. In a run with added logging, all 24 failures had a saturated gauge and a program that was not admitted.

**Fix.** Saturation protects the gauge's history, so it now stops only the taking of samples. Polls that a vote needs go on, and are left out of the gauge. Their silence still counts for the address that stands.

**Cost.** A node with a saturated gauge sends the polls of its votes, within the same budget as any other.

**Test.** `TestANewcomersAddressIsSoonConfirmedAlthoughHalfOfTheMembersHaveLeft` in `internal/dht`. Without the fix it fails for all of its 20 newcomers.
