# A node died when the reader of its log went away, and systemd did not start it again

**Found by** a tester of the operator's tools, by reading.

**How it showed.** With its log piped to a program that had ended, the node was killed by SIGPIPE at its next line. systemd counts that as a clean exit, as it does a stop on a stray SIGHUP.

**Cause.** Go ends a program that writes to a broken standard error, and the unit had `Restart=on-failure`.

**Fix.** The node ignores SIGPIPE, and the unit has `Restart=always`.

**Test.** `TestANodeOutlivesTheReaderOfItsLog` in `cmd/lanternway` failed before. The unit's change was not tried under a real systemd.

**Cost.** Only `systemctl stop` stops the service.
