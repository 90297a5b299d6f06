# The JavaScript client gave a wrong URL for some long names

**Found by** a model that tested the clients and connectors, on real processes and in Chromium.

**How it showed.** A shared file had a long name in Cyrillic that ended in a space. The gateway's page linked to it without the space, while the command gave the right URL.
In a test of the package, a backslash also became a slash, and a name that is not UTF-8 got no URL.

**Cause.** A long path is kept unescaped in a record. The client gave that text to the `URL` parser, which tidies it.

**Fix.** The client leaves escaped all that a path cannot have, as the Go code does.

**Cost.** None is known.

**Tests.** The vector "paths that are not escaped" in `internal/via`, which `make js` gives to the package.
