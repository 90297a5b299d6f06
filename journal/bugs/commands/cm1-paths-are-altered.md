# CM1: a URL lost its joiners, and a multiaddr its plus

**Found by** a model that tried inputs which users of similar programs have reported, with the cases `url-non-joiner` and `multiaddr-plus-in-path`.

**How it showed.** `provide --address` succeeded, and readers got a URL that led nowhere: a Persian file name without its U+200C, or `c%20%20.pdf` for `c++.pdf`.

**Cause.** `ParseAddress` cleaned an address like a hash, of all invisible characters. And the multiaddr library reads `http-path` as a URL's query, in which a plus is a space.

**Fix.** A path loses only the four characters that say where a line may break. A plus is escaped before the library sees it.
The library also writes a space as a plus, and `provide` sends a key's earlier addresses back as text. So the API now writes `%20`, or that round trip would have changed the path.

**Cost.** A script that wrote a space as `+` in a multiaddr has to write `%20`.

**Tests.** `TestAPathIsSavedAsItWasGiven` and `TestAnAddressThatIsShownReadsBackAsItself`.
