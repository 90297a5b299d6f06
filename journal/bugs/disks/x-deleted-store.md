# A store that was deleted under a running node went unnoticed, and its offers were lost at the stop

**Found by** a tester of the operator's tools, once.

**How it showed.** The node went on saving into the deleted file, and stopped cleanly.

**Cause.** The check of the log read the open file, and never looked at its name.

**Fix.** It does, each hour and at a stop, and the log is then written anew from memory.

**Test.** `TestALogThatHasBeenDeletedCountsAsDamaged` in `store` failed before.

**Cost.** A backup that is put in place while the node runs is written over when it stops. The guide says to stop it first.
