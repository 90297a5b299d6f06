# A good link was ignored after a `join` with an old one

**Who found it.** A model that tested the fixes of the data folder, on real processes.

**How it showed.** A client had its community's link in its command. Its operator ran `join` with an older link, from before the founder had moved, and that timed out.
The client then started with the good link, without its store and at another port. It had not joined after 60 s. Without the `join` it did at once.

**Cause.** `join` replaces the addresses of the peers that it names, and [a link that is given again](restart-undoes-join.md) was passed over. So the only right address was gone, though it was given at every start.

**Fix.** Such a link adds the peers that the data folder lacks, and replaces none. A member that has moved is called at both addresses.

**Cost.** The node goes on calling the dead addresses of its first link, as it did at 48d5d43a.

**Test.** `TestALinkThatIsGivenAgainKeepsThePeersThatAJoinHasReplaced`.
