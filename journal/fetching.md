# Fetching from strangers by a hash alone

**The problem.** A SHA-256 checks a file only when all of it has come, and does not tell its size. A provider may be dead, slow, corrupt or endless, and its address may lead into the reader's own network.

| Option | Verdict |
|---|---|
| One provider after another, each with a time-out | Not built. One that trickles holds the download for as long as it likes |
| Race several into files of their own | Not built. A large file then takes several times the line and the disk, and a stall at 90% starts again from nothing |
| Ranges from several at once | Not built. One bad range spoils the file, and nothing says whose it was |
| **One writer, while the others are sampled** | Kept |

One provider writes to the part file. While it has over 1.5 s to go, others are read for that long and the bytes thrown away. One that would finish in under half of the time takes over where the file is.
If a file from several writers has the wrong hash, nobody is blamed, and from then on each writer starts afresh. So a liar costs at most two downloads of what it claims.

An endless provider is stopped at its `Content-Length`, which must fit on the disk. Without one it gets 256 MiB or 20 s, since a static file nearly always has a length. A liar that declares 50 GB cannot be told from a large file, unless a quicker provider declares less or the user gives `--max-size`.

Addresses are judged in the dialler, after DNS and for each redirect. A proxy would resolve and dial unchecked, so none is used.

These are real, by [measure.py](share/measure.py), on loopback and three cores of a busy machine.

| | Result |
|---|---|
| 100 commands with only a link, from `share --listen` and from nginx | 4.2 s for each hundred |
| A list of 300 with odd names | 1.8 s and 1.2 s |
| A corrupt provider and one that never answers, beside a good one | 0.4 to 0.5 s in five runs |
| Only those two | It fails after 8.1 s, and leaves no file |
| 2 GB from nginx, written and synced, in turn with `curl \| sha256sum` | 7.9, 5.0 and 6.8 s, against 23.4, 16.5 and 21.5 |

Go uses the processor's SHA instructions and this `sha256sum` does not, which is most of the last row.

## What a second pair of eyes found

All of this was on real processes, in a public network of namespaces: nine members with both IP versions, and homes behind NAT.

| Tried | What happened | The cure |
|---|---|---|
| A provider names the public address of a home that has only a link | **The router's web server got the request.** A light client did not know its own address, and threw away what every reply says of it | It now takes a running majority of those replies. Refusing every address that anyone names would let one liar bar an honest provider |
| A catalogue of 47 odd names | **13 came under another name or not at all,** and only one of them with an error. The reader of pasted lists trims space, and took a file called `saved` for a line of `list`. A hash that begins with `baf` made `01 Intro.mp3` a line of `ipfs ls` (found by reading) | A second, exact parser would not have helped `get \| grep \| get -`. So a line that begins with a backslash is read byte for byte, and the writer marks every name that would be tidied. `sha256sum -c` accepts such lines. A fuzz test holds writer and reader together |
| `get PEERKEY/films --network L \| get - --network L` | The second took the light client's folder and waited for the list. The first failed after a minute, and **the pipeline exited with 0** | A reader of a list waits for its first byte before it takes the folder, and one download gives the folder back before it begins |
| Three liars who send all but the last byte, beside a good provider without ranges | Nothing after 50 s. One byte at "almost no speed" was put at 3 s, so each had its full 20 s | A stall is expected to last as long again. It took 23 s, with four more kinds of liar beside them |
| Four files of 15 MB into 40 MB | Each fitted by itself. The disk was left with 0 bytes, four hidden parts and no file, also by a second run | Downloads book their room |
| `get PEERKEY/films -o FILE` | By reading: it replaced any list of hashes, and any file of only comments | Only a file that is byte for byte in a catalogue's form and order |
| `get -o - \| head` | Each run left the whole file in the temporary folder | It is unlinked before it is read |

These held: redirects to the LAN, to the home's public address, to `file:` and in a loop; endless `103` answers; a body without a length or an end; a trickle; `--interface` with the tunnel up and down; the spellings of a list that editors save; and a community of two.

Still so: a liar that declares a small file and trickles it can delay a large one by about twice the time that the honest provider needs.
