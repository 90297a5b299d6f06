# The Debian service never started with an identity that root had copied back

**Found by** a tester of the operator's tools, under a real systemd.

**How it showed.** It failed every 10 seconds with "permission denied", and no advice. `chown lanternway` cannot work, since that user exists only while the service runs.

**Cause.** systemd hands a service its files only if the folder has another owner. The guides did not say so, nor that the folder is missing on a new machine.

**Fix.** The error and the guides give the command that the tester found to work.

**Test.** `TestAnIdentityThatBelongsToAnotherUserComesWithAdvice` checks only the advice. No test runs systemd.

**Cost.** None.
