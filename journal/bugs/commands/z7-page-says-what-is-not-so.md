# Z7: the page said what was not so

**Found by** a model that tried the page as a new user would.

**How it showed.** A withdrawal that had reached nobody looked done, and half of a hybrid stayed. A paused node looked well, and so did one that had lost 12 of 15 members. A founder counted a newcomer twice. Keys lost their names if the node stopped. A blocked owner read as nobody. URLs and Persian names were garbled, and lists jumped.

**Cause.** The page took the node's acceptance for the outcome, and waited without limit. It sent keys before names, and replaced every invisible character.

**Fix.** It follows each withdrawal until that is saved, and offers to withdraw info hashes of one name together. Requests have time limits. A finding says that most members are silent, or that none has answered for 18 s. Names go first. Joiners are kept, and lists are mended in place.

**Test.** The browser tests in `truth_linux_test.go`.

**Cost.** The page follows only the withdrawals that it has made since it was loaded.
