# After a restore, an address that had been taken out was renewed again

**Found by** a tester of the gateways' fixes, who saw it once.

**How it showed.** The backup had an offer by hand and a lease. The user then withdrew the key, and the client announced it again. After the restore the old offer was renewed. Providing a key again with fewer blank addresses would have done the same.

**Cause.** A later version that lacked one of the disk's blank addresses passed for the same offer, since the node may have had no address to fill in.

**Fix.** That explains a missing blank only if no other of its IP version was filled in.

**Tests.** `TestAForgottenVersionMayHaveDroppedABlank` in `publish`.

**Cost.** None.
