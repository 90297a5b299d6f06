# Keeping a folder's records in step

**The problem.** `provide DIR` published a snapshot. After one day's changes 1,200 of an archivist's 5,200 records were false and were being renewed, every file had the same URL, and each run read every byte.

## Who remembers that a folder has a key

A key must stay published while any folder or `provide` has it. What a stopped server had must run out, while the same key may be renewed for the user.

| Option | Verdict |
|---|---|
| The command merges its URL into the user's offer, and keeps a list of what it has published | Not built. `provide` and the page replace an offer whole, so each would drop the other's part. One offer has one lifetime. The list and the node could disagree after a kill |
| A table beside the ledger in the node | Not built. It would need its own answer to crashes, backups and VPNs, all of which the ledger has |
| Leases through the tracker's or the router's door | Begun for the tracker, and dropped. Its leases last 40 minutes and are limited to 50,000 keys, and the router takes every client for an IPFS peer |
| **A fifth writer in the ledger, with one lease for each folder** | Kept. It took about 10 lines in the core, and costs each record 7 bytes of room |

The node is then the only one who knows what is published. The command lists that, compares it with the folder, and sends the difference, so it has no state to get wrong.
Each lease has a tag of the caller's, which is a hash of its URL, name and terms. So a listing needs no addresses, and an unchanged file costs no publish.

A lease that is known only from a record, after a lost disk, does not say which folder it is from. No folder could end it, so it is not renewed.

A folder is known by its path. Knowing it by its base URL as well would let a moved folder clear its old records, but two folders with one base URL would then end each other's.

## When a file is read again

| The index goes by | What fails |
|---|---|
| Path, size and time of modification | `rsync --inplace -t` and `exiftool -P` edit a file and keep both. The record would be false |
| Those and the time of the last change | Two directories that were filled in one tick of the clock can be swapped unseen |
| **Size, both times and the inode** | Kept. A renamed directory costs nothing, and a renamed file one reading, since that changes its time |

FAT, exFAT, FUSE and SMB make up their inodes at each mount, so there a hash of the path stands in. Otherwise an unplugged USB disk would be hashed again.

A quiet time of 2 s does not catch a download that pauses. Linux refuses a read lease on a file that is open for writing, which is exact and takes two system calls. Seeding clients keep files open for ever, so it counts for only 10 minutes.

## Measurements

These are real, by [measure.py](share/measure.py), on a devnet of 20 nodes. All of it shared three cores of a busy machine, and the files were in the page cache.

| | Result |
|---|---|
| 5,000 files of 80 kB, with spaces, `%`, `#`, `?` and both Unicode forms, until all are saved | 14.5 s |
| 100 each added, renamed, edited and deleted, until `list` equals the folder | 2.7 s, and the 200 old hashes were not found |
| A restart after a kill | It read 1.0 MB, sockets included, of 384 MB |
| Until a first scan has read 60 files of 40 MB, in turn with `sha256sum` on three cores | 0.96, 0.82 and 0.93 s, against 4.7, 4.4 and 4.8 |
| The same for 5,000 of 400 kB | 1.2, 0.72 and 0.80 s, against 4.4, 3.5 and 3.7 |
| The same for 50,000 of 4 kB, while the node takes them on those cores | 1.0, 1.1 and 1.3 s, against 0.70, 0.80 and 0.79. **This misses the aim** |
| 50,000 files, until the node has them all, and again after a restart | 14.6 and 4.5 s. The command took 95 MiB at most, and the node 123 |
| 500,000 files, likewise | 167 and 29 s, with 888 MiB and 931 |
| `rare` for 5,000 items with 0 to 3 providers, a third of whom were killed | 3.4 s, with none wrong or unknown. In two runs within 65 s of the kill they still counted as online |

**Wrong guess:** hashing would be the cost of a first scan. For small files it was walking down to each through `os.Root`, which opens every directory on the way. With 50,000 files of 100 bytes the scan alone took 0.70 s.
Each hasher now keeps its directory open and checks a file's stamp once, which gives 0.51 s. `sha256sum` takes 0.26 s for those, so it still wins where files are tiny. The rest is the `lstat`, the lease and the second `stat`, which are what keep a record true.

**Not done:** a row with a lease does not [rest](packed-rows.md), so a shared file takes the node about as much memory as a pin of Kubo's.

## Withdrawing by path

`withdraw PATH` hashed the file as it is now, so it missed what had been provided before an edit. Matching the names that `list` shows is not enough: `2023/photos/a.jpg` and `2024/photos/a.jpg` have the same name, and the wrong one would go.
So the node keeps each key's path in a second file of names, which it reads only when that is needed. A key from an earlier release has only a name. It is withdrawn if it is the only match for a file, and otherwise the command lists the candidates.

## What a second pair of eyes found

All of this was on real processes, in a public network of namespaces, with `miniupnpd` and a tunnel that is made anew at each connection.

| Tried | What happened | The cure |
|---|---|---|
| Move a folder, share it, and withdraw the old path, as the guide says | **It failed, and the dead URLs were renewed for ever.** The node has one path for each key, which the new folder had overwritten | `withdraw DIR` ends a shared folder by its own name at the node, and not key by key |
| Withdraw one of two folders that have a file | **The other lost it too.** The catalogue's pointer stayed, and led nowhere | The same. It also ends the pointer |
| `--once` while the node's `--interface` is missing | **It said "sharing 1 key" and exited with 0, with nothing published.** A key that the node did not list counted as saved, which is true only of a withdrawal | Such a key is unsaved, and a share is not in step until the rule for VPNs has a verdict |
| `--interface`, and the VPN reconnects | **The records stayed, and the port was dead** until a restart, since a socket is tied to one life of an interface | The listener follows the interface, as the node's socket does |
| The VPN drops under an unbound node | The files were withdrawn, but the command had said nothing 24 s later. By reading: in a terminal it then asked a question, and stopped following the folder until that was answered | It asks the node every 3 s, and the user never |
| A node on an empty disk under a running share | By reading and a unit test: the pointer came back only after a third of its lifetime | It is set again whenever the node has lacked the catalogue |

These held: the router's TCP port by NAT-PMP and UPnP; both IP versions; no record at the home's address through a drop; `--ttl 6s` for 25 s without a gap, and gone 7 s after a kill; a node restored from a backup; 1,500 files through ten kills of the command and five of the node, after which `list` equalled `sha256sum`; a real unmount of a subfolder, noticed by the scan after 28 s; an unprivileged user among files that it cannot read; and a community of two.

A catalogue also listed the files whose URLs were too long, so every follower's mirror ended in a failure. It leaves them out now. After these changes 5,000 files were in step 2.9 s after 400 changes, and a restart read 0.3% of their bytes.

Still so:
- The command learns the node's `--interface` only at its own start.
- A node of 1,300 shared files lost its store while 20 were deleted. It published the rest again, but no longer knew of those 20, whose records are left to expire.

## The catalogue goes first

A new catalogue waited in the node's queue like any file, and with 1,300 files its pointer once took 110 s. The queue already puts a row first that somebody waits for.
So a change to a share may now name one key as `first`, and the node waits for that one in the background. The request itself does not wait, since a withheld key would then hold up the share.

These are three runs of each build, all at once on six shared cores. Each had 20 real nodes at the default cap, and moved 1,300 files into a shared folder.

| | A follower has the new list after | All files are saved after |
|---|---|---|
| Before | 32, 41 and 51 s | 47, 51 and 57 s |
| After | 2, 2 and 6 s | 47, 71 and 74 s |

Two other pairs of runs saved all in 64 against 64 s, and in 42 against 47 s, so a cost there is not ruled out. The sure price is that a list now names files before they can be found.
A mirror that began at once after a first import missed 1,066 of 1,300 files, said so, and had to be run again. The earlier build missed 946 in that run, where its catalogue had an early turn by chance.

## Right after a first start

`get` failed while its node minted, because it asked for the status to learn the node's interface and addresses.

| Tried | What happened |
|---|---|
| Wait for the status | It works, after a mint of minutes, although the node's light client could have answered at once |
| Answer the status from the light client | Not built. Scripts take an answer there to mean that the node has started |
| A route of its own, `/v1/whereabouts` | Kept. But a light client finds nothing beside a lone founder, which is the README's own case |
| After such a time-out, wait for the status | One passing time-out cost a second newcomer its whole mint of 93 s |
| After such a time-out, look again until the mint has ended | Kept. The first lookup after joining a founder can fail at once too, so that is also made again |

Before a node has opened its port, nothing tells it from no node: the shell may not even have started it. So a command's first connection to loopback is tried for 2 s, and exit code 4 comes that much later.

Awkward inputs on real nodes showed no loss and no false success: 39 odd, empty or deep files, files that changed or vanished during a download, kills, and full disks on both sides.
Deleting a part during its download led to one by reading. If the command was then run again, the first run gave the file's name to the second's unfinished part, and succeeded. It now checks that the part is its own.
