# A stale line in `leases.jsonl` could undo a later call

**Found by** a tester of the gateways' fixes, by reading.

**How it showed.** Only in tests. A file that was copied within 15 s of a publish, or whose last line for a key was damaged, had the table publish its claims over a later offer or withdrawal.

**Cause.** A line that is written before a publish does not say what the node offers, so the table cannot see that it is out of date. The next line waited for the sweep.

**Fix.** That line is now written as soon as the publish ends. If a whole line cannot be read, such lines before it give way to what the node offers.

**What is left.** A copy that is made during a publish still repeats it.

**Tests.** `TestAFileThatIsCopiedJustAfterAPublishGivesWayToALaterWithdrawal` and `TestADamagedLineDoesNotLetAnEarlierOneUndoACall` in `lease`.

**Cost.** One more sync for a publish, shared and in the background. After damage, a stop that was still to be carried out may be left to expire.
