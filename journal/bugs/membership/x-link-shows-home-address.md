# A founder in a VPN put its machine's own address in links

**Found by** a model that tested the fixes to readers and newcomers.

**How it showed.** All other members were behind NATs, and the node had no `--interface`. No release had this bug.

**Cause.** The first fix for [S7](s7-moved-founder.md) added the machine's addresses whenever no member answered.

**Fix.** It adds none. Where it cannot tell a move from a VPN, it asks for `--host`.

**Cost.** None.

**Tests.** `TestANodeThatMayHaveMovedAsksForItsHostAndGivesNoAddressAway`.
