# Links, and telling a peer that it is in the wrong place

## One line to join
**The problem.** To found a network, someone had to copy a key out of the status and into a file, find out their own address, and send the file round. Everyone
who came later depended on the peers in it.

| A link could be | Against |
|---|---|
| A URL with a parameter for each setting | A shell breaks it at `&`, and it is a second format to keep in step |
| Packed binary fields | The shortest, but a later release's settings need a scheme of their own |
| The network's ID and some peers, who hand over the file | A new message, which must be answered before the asker has minted |
| **The network file, compressed** | 400 to 1,200 characters |

So there is one parser, and unknown settings pass through an older node's link. zlib's checksum catches a link that has lost its end, which could otherwise read
as a file with fewer settings. It is in base32, which is a fifth longer than base64, because chat programs take underscores for emphasis.

The link's peers are some that answer a lookup of a random key, so they are up now and the inviter did not choose them. They go in `peers` and not in `bootstrap`,
because one answer from a bootstrap peer is enough for a newcomer to trust what it sees. Each invitation replaces them, so links do not grow as they are passed on.

**Unknown settings** were refused as likely typos, so no release could ever add one. They now earn a warning. The config file and the identity are still strict: they
belong to one machine, whose owner can mend them.

## The wrong network or version
**The problem.** Such datagrams were dropped in silence, and the sender's operator was told to check the firewall.

Peers of different versions share no cryptography, so the answer cannot be sealed. It is 22 bytes that repeat the request's ID, at most 20 a second. We thought of
signing it, but that costs 64 bytes and a signature for anyone who asks, and a liar can sign a lie. The defence is in what the asker does with it:

- **It acts on none.** The request stays open, and the node goes on trying. So a forger on the path keeps nobody out.
- **Only bootstrap peers count, each once.** A node that has not joined asks its visitors back, so a stranger could otherwise vote under any number of keys.
- **The status states it as a fact only if most of them say so, and at least two.** One peer's word is shown as that, and only while nobody else answers.

The answer repeats the asker's network instead of naming ours. It does let a scanner find nodes without knowing a network, which it could not before.

Version 1 answers nothing, so a newcomer among its peers can say only that nobody answers. In the other direction, version 1 counts our answers as packets of another version,
and its status then says that others may have moved on.

## A test beside the last release
It builds the pinned commit from the history, so the repository holds no binary, and a shallow clone fails with the command that mends it. Which checks apply
follows from the two protocol versions. While those differ, the checks of a mixed network would never run and could rot, so the same story also runs with this release on both sides.
