# Beside Docker's bridge, a file that was added without a link lost its IPv6 address

**Found by** a tester of ed96d02, which had caused it, with a real Kubo.

**How it showed.** While the link was down, one file was added. That file and Kubo's own record then had only IPv4, the file for up to 22 hours.

**Cause.** Kubo named only the bridge's address, and that was taken for news of where it is.

**Fix.** A Kubo that listens everywhere, names nothing on the node's way out and names only some of its last addresses keeps them all.

**Test.** "Kubo names only a bridge" in `TestClients` failed before.

**Cost.** An address that Kubo has dropped just then stays until its next call with a link.
