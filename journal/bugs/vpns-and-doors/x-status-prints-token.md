# `status` printed a token that was given in the node's URL

**Found by** a tester of the clients.

**How it showed.** `status --api http://x:TOKEN@host` showed the whole URL, and so did every command that found no node there.

**Cause.** They printed the URL as it was given.

**Fix.** They leave the password out. A token in place of the user's name, or in a URL that cannot be parsed, is still shown in errors.

**Test.** `settings.txtar` in `cmd/lanternway` failed before.

**Cost.** None.
