# Checking v0.2.0 as a new user and as an upgrader

All runs here are of real processes in network namespaces, on six cores that other work kept busy. Each was made once unless it says otherwise.

## The README's first download failed

`packaging/test-readme` types the README's commands into two machines, one of them behind a NAT, as a user without rights and at the default difficulty. It does so for an
installation from a git URL and for the Debian package. No test had done that: the others start from a network that is up. The last command, `get`, had two faults.

1. It asks the node for its status before it looks anything up, and a node that is minting has none to give. So it gave up unless the mint took under 10 s. This was read from the code.
2. Once it waited, it said "not found" in both of two runs. A founder learns its public address from the first node that joins it, and publishes its shared files about a second later. The lookup came in between.

| Option | Verdict |
|---|---|
| Tell the user to wait, or to give `--network LINK` | Pasted commands would still fail. A light client cannot be the first reader, since a founder that is alone does not serve |
| Wait for a provider, as `find --wait` does | A script with a wrong hash would hang after every first start |
| Sleep for a few seconds after having waited for the node | It misses a mint of under 10 s, which the API hides by holding the call |
| Have the founder publish at its interface's address at once | The rule for VPNs goes by where others see the node, and would need an exception |
| **Wait for the node, and look again after "not found" while it has run for under 10 s and has at most one contact** | Chosen. It costs any other call nothing |

With that, all of four stories passed. They took 28 to 253 s, nearly all of it minting. `make platforms` and `make release` needed no repair.

`get` has since been changed to fetch while its node mints, and to wait only if that lookup times out. The other commands now wait for a node too. Both stories passed again with that, in 76 and 82 s.

## Upgrades

`make test` already upgrades a community of each earlier release. It does not look at pointers, blocks, settings or marks, and its network is private.
`lab/scripts/run upgrades -- --from=COMMIT` does, with a public network and nodes behind firewalls. It compares what each node says of its folder before and after, and looks every key up from an old node and from a newcomer.

A mark shows only in what a node refuses. So one member sleeps through an update, and is the only one on at the end. A reader without the mark must get that member's version, and the reader that saw the update under the earlier program must not.

| From | Members, and options | Items compared | Keys and pointers right at the end | Marks |
|---|---|---|---|---|
| 4aabb97, 3bba735, 29c9538 | 12 | 3,065 each | 252 of 252 | Kept |
| 664b5929, 48d5d43a | 12 | 3,215 each | 278 of 278 | Kept |
| 48d5d43a | 12, `--gap=5`, and `--gap=8 --founder=last` | Not counted | 304 of 304 | Kept |
| 48d5d43a | 12, `--night=600 --library=900` | 11,615 | 978 of 978 | Kept |
| 48d5d43a | 3, `--night=600 --library=20` | 164 | 40 of 40 | Not tried |
| 48d5d43a | 1, `--library=20` | 58 | 30 of 30 | Not tried |

No item was missing, and no lookup gave a wrong answer. For 13 to 32 s after the last start, some timed out, mostly as `holders_catching_up`. The first three releases have no pointers or blocks.

These were variations of that script, and are not kept:

- **Large folders.** With 56,000 long records and as many marks, 664b5929 and 48d5d43a write the folder `held` and the file `marks`. A holder that was started alone lacked none of its 56,032 records. The owner had all its keys saved, and 560 sampled lookups were right.
  Of 20 keys that had been updated before those marks were made, a reader without marks got the old version of all, and the upgraded reader of none.
- **Members who do not upgrade.** With 8 of 20 left on 48d5d43a, all 104 live records were found, and all 42 withdrawn ones timed out as `network_split`. `forget` did not end that within two minutes.
  After the 12 had been restarted with their clocks an hour on, 36 of the live ones timed out too, as `holders_catching_up`. `forget` on the founder then made all 146 right within 31 s. The changelog had no step for this, and now has.
- **Going back.** 664b5929 and 48d5d43a both opened small folders that this release had run in, and lacked nothing. They also ran on the backups. The guide said that they refuse, and now says that they may.
- **A script's announce** to 48d5d43a's tracker was still published after the upgrade, and so was a new one.

## Programs that follow the earlier docs

- The Go guide's program is the same as at 48d5d43a, and `packaging/test-source` runs it.
- `apidiff` finds two incompatible changes to the root package: `Node.Block` and `Node.Unblock` are now variadic. Calls compile as before. It does not see into aliases of internal types.
- `openapi.json` has lost no route, parameter or field. The answer of `POST /v1/attach` was a map of numbers, and now has a list and a text too.
- The 18 CLI scripts of 48d5d43a are still in `make test`, and have only gained lines.

The changelog lacked a step for both of those changes, and now has them.

## Not tried

No real BitTorrent client or Kubo ran across an upgrade, and no machine had a VPN. The migrations of leases and confirmations have only their Go tests.
The Debian service has not run under a real systemd, nor the programs for macOS and ARM at all.
