# Settings were dropped without a word

**Found by** a model that read the operator's tools.

**How it showed.** A config file behind a broken symbolic link was ignored, and `interface` with it. Under a umask of 077, `network raise` left the service's file readable only by root. A damaged `network.toml` lost its raise in silence.

**Cause.** A failed look was taken for an absent file, and a rewritten file took its mode from the umask.

**Fix.** A broken link is an error, a rewritten file keeps its mode, and the loss of the last network file is logged. A config folder that the user may not enter still counts as none, since that is how `sudo -u` looks.

**Cost.** None.

**Tests.** `TestAConfigFileBehindABrokenLinkIsNotTakenForNone` and `TestARewrittenFileStaysReadableUnderAStrictUmask`. The log line has no test.
