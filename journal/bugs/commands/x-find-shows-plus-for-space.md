# `find` printed a plus for a space in a path

**Found by** a model that tested the fixes since protocol 4, on real processes. [Reading a plus as itself](cm1-paths-are-altered.md) had caused it.

**How it showed.** A file was provided at a multiaddr that ends in `/http-path/my%20film.mkv`. `find` printed `https://files.invalid/my+film.mkv`, which names another file. Addresses that were given as URLs were not affected.

**Cause.** The multiaddr library writes a space as a plus. The node's answers had been changed to write `%20`. But a client that checks signatures writes the addresses anew, and still used the library's form, which `find` then read as a plus.
The JavaScript client wrote that form too.

**Fix.** Both write `%20`, as the node does.

**Cost.** None is known. A Go program that passes a multiaddr's `String` to `ParseAddress` still turns such a space into a plus.

**Tests.** `TestAnAddressThatAClientHasVerifiedReadsBackAsItself`, the vector "a space in a path" in `internal/via`, and the script `inputs/space_in_path`.
