# A Kubo that started without a link stayed published without an address

**Found by** a model that tested the clients, on real processes.

**How it showed.** An attached Kubo without leases made its round while `eth0` was down. 70 s after the link had come, its record still had no address. A Kubo that was not attached could not fetch the file, though an attached one could.

**Cause.** It named only loopback, and there were no earlier addresses to stand in. So the records had its peer ID alone until its next round, 22 hours later.

**Fix.** The node has an attached Kubo provide again once that has an address. One that is not attached cannot be asked, and needs `ipfs routing reprovide`.

**Test.** `TestAKuboThatHasCalledWithoutALinkIsAskedOnceWhenItHasOne` in `ipfs` failed before. In the tester's script the record now has the machine's addresses.
