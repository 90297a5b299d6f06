# `find` called a URL on another host unreachable because of its owner's router

**Found by** a model that read the code.

**How it showed.** A record with only a web server's URL was marked `by introduction` or `not reachable from here`, and was then put last.

**Cause.** The mark went by the owner's node alone.

**Fix.** Such a record's reach is unknown.

**Cost.** None.

**Test.** `TestAnOwnersRouterSaysNothingOfAURLOnAnotherHost` checks which records count as such. No run behind real routers was made.
