# V3: a program that a firewall mark kept out of the VPN was published

**Found by** `TestNoLeaks`, whose node was then made root.

**How it showed.** A node in a VPN published a client that dialled its peers from the home's address.

**Cause.** Some kernels let only root read the mark of a TCP packet, and the node took a mark that it could not read for none.

**Fix.** A mark that cannot be read is a doubt, if any mark would lead out of the node's tunnel. So is a rule by port. A node that can read marks now does so at each look, and not only when the program calls.

**Cost.** Under `wg-quick`, a node that is not root publishes only programs that are bound to the tunnel or confirmed.

**Tests.** "programs are left out by mark" in `TestNoLeaks`, and `TestAProgramThatAMarkMayKeepOutOfTheVPNNeedsTheUsersWord` in `egress`.
