# A member's link lost the founder's DNS name

**Found by** a tester of the operator's tools, from reading the code.

**How it showed.** A founder at home gave out a link with `invite --host NAME`. A link that one of those members made named the founder only by its address of the day. Where the founder is the only member that can be reached, that link was dead once the address had changed.

**Cause.** A link's peers were taken from the steps of a lookup, which know only addresses.

**Fix.** For each peer that it names, a link also has the name that the maker's own link gave (`withNames`). Names from `--bootstrap` are not passed on, since they may be private.

**Test.** `TestALinkKeepsTheNameByWhichItsMakerJoined` failed before.

**Cost.** Such a link is about 80 characters longer.
