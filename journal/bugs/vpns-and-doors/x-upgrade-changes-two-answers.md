# The upgrade withdraws records under `wg-quick`, and changes the status for an invalid name

**Found by** a model that compared the fixes with the release before.

**How it showed.** A node that is not root withdrew its programs' records at the upgrade, if the machine had the rules of `wg-quick`. And an expired IPNS record got 400, where the guide had promised 422.

**Cause.** The first is [the cure for V3](v3-mark-keeps-program-out.md). The node cannot tell whether those very records give a program away. The second [follows Routing V1](../leases/y3-older-and-refused-names.md).

**Fix.** Neither is undone, and each needs an upgrade step. `lanternway confirm` brings the records back at once.

**Cost.** That step, and a change to any program that checks for 422.

**Tests.** `TestAProgramThatAMarkMayKeepOutOfTheVPNNeedsTheUsersWord` in `egress`, and `TestANameThatReadersWouldNotGetIsRefusedAndTheStatusSaysSo` in `ipfs`.
