# A cut-off `provide` took a minute for every 16 keys

**Found by** a tester of the clients.

**How it showed.** 50 keys took 207 s, and after an interrupt the node had not heard of the later ones.

**Cause.** The command waited for each key, 16 at a time.

**Fix.** After the first "no peer answers" it hands the rest to the node, or fails them if they are for once only.

**Test.** `TestAShortListIsLeftToANodeThatIsCutOff`.

**Cost.** The rest are reported as not saved even if the link comes back at that moment.
