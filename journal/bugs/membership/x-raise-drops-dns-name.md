# A new link or network file took away the founder's DNS name

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Members who had joined by a link with a DNS name were given the file with a raise. When the founder's address next changed, none of them found it again.

**Cause.** The new file replaced the folder's whole, and the name was only among that one's peers.

**Fix.** A start keeps up to six of the last file's peers that have names, unless the new one has another name for them.

**Test.** `TestANewLinkDoesNotTakeAwayTheNameByWhichAMemberJoined` failed before.

**Cost.** A name that is no longer wanted has to be taken out of the folder's `network.toml` by hand.
