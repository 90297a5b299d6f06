# The node had a withheld Kubo dial providers from the home

**Found by** a model that tested the clients, on real processes.

**How it showed.** After its VPN had dropped, any lookup without providers made Kubo connect to the providers of what it had sought in the VPN.

**Cause.** The code that resumes downloads did not ask the gate, as introductions do.

**Fix.** Both ask it through one function.

**Cost.** A withheld Kubo does not resume an interrupted download by itself.

**Test.** `TestAWithheldKuboIsNotMadeToDial` in `ipfs`.
