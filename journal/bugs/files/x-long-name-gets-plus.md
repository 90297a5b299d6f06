# A long name with spaces was published at a wrong URL

**Found by** a model that tested the clients and connectors, on real processes. [Reading a plus as itself](../commands/cm1-paths-are-altered.md) had caused it.

**How it showed.** `share --base-url` exited with 0 for a folder with a film whose name was in Russian. Its URL had a plus for each space, so `get` was given 404 by the only provider. Short names were right.

**Cause.** A path that is too long for a record once it is escaped goes in unescaped. `share` then wrote the address with the multiaddr library, which turns a space into a plus, and the node reads a plus as itself.

**Fix.** `share` writes addresses as the node does. Its next run corrects the records, since a file's tag covers its address.

**Cost.** None is known.

**Tests.** `TestAFilesURLHasItsNameHoweverLongThatIs` in `internal/share`, and the story `spaces` of the script `files/share`.
