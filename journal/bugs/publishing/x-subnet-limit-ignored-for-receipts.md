# The subnet limit was said to apply to receipts, and does not

**Found by** a tester of the core, on real processes.

**How it showed.** With 20 of 24 members in one /24 and a limit of 4, records were saved with more than 4 of their 8 receipts from there.

**Cause.** The comment on `Network.SubnetLimit` promised more than the protocol does. The limit bounds each list, and the quorum that ends a lookup or a publish.

**Fix.** Only the comment was changed. The brief wants the receipts of 8 of the closest 20, whatever their subnets, so passing over a closer signer for its address would break that.

**Test.** None, since nothing behaves differently.
