# Leads about the clients and the pages

A model tested the commands, `share`, `get`, `rare`, IPNS names and the gateway's page at 6c279caf, on real processes in network namespaces. [The index](README.md) lists the bugs that it found. A lead is not a known bug.

## What held

| Tried | Result |
|---|---|
| 400 IPNS names in two runs were updated, renewed, replayed and left to expire. Their eight owners were killed, restored, wiped and cut off | 65 s later, no live name was denied or old. One had an old value, which its wiped owner had been given again after the update had expired. [The design](../../docs/design/names.md) allows that |
| Two owners each imported 12,000 keys, by `share` and by a list, beside 300 records that live for a minute | All of about 2,000 lookups of their files, offers, pointers and catalogues succeeded, over 130 s |
| [The load with faults](leads-files-and-gateways.md#a-load-with-faults), once, with the fixes to `share` | No fetched file was wrong. Afterwards each hash was found just if its folder had it, and each mirror equalled its folder |
| 150,000 catalogues of three odd names each, written and read in one process | Each name came back as it was |
| `get -` with seven forms of `sha256sum`'s and OpenSSL's output, and with that of `list` | Each file was fetched. Two kinds of name were changed, as below |

## Seen on real processes

- `withdraw` of a provided folder also ends a key that a shared folder has. A running `share` adds it again, but one with `--once` only at its next run.
- `withdraw` of a shared folder's parent ends the files and the catalogue, and leaves the pointer.
- In a list from `sha256sum`, a file named `saved` or `unknown` passes for a line of `list` or `rare`, so `get -` names it by its hash. A no-break space becomes a space. Catalogues mark both.
- `pointer withdraw` of a label that was never set succeeds, so a misspelling goes unnoticed.
- `get` says that nobody has a torrent's version 2 info hash, and names no program.
- To find whose a listening socket is, the node reads the open files of every process, under one lock and before the call's deadline begins. With thousands of processes and starved cores, a PUT of a name had no answer after 75 s.

## From reading

- The node knows a shared folder by its path alone. Two containers that each share `/data` through one node should withdraw each other's files in turn.
- If a folder and its parent are both shared with `--base-url`, the parent has the other's catalogue as a file. Emptying the inner folder may then leave its pointer.
- The page's Undo gives an offer for once its whole lifetime again. Sharing an item again with another address resets its `--ttl`.
- `block --publish --listen` keeps its socket on the interface that the node had when the command began.
- The public tracker publishes its sample as seeds if one of the four is a seed.

## Two open bugs that were left

- **mapped-edit.** Nothing that `stat` gives shows the edit. A mapping does touch the time of access, but under `relatime` only once a day, and so does any reader. Only reading each file on a tmpfs again and again would be sound, and an unchanged file is promised to be read once.
- **The order of `/v1/held`.** Sorting each page would pass the script, and leave pages out of order with each other. An exact order takes more memory for each record, or reading all that expire within a minute of a page's ends. After an import that can be tens of thousands, and the node's page asks for this list.

## Only read, or not tried

UPnP, the library's limit (LM5), the public tracker, the node's own page, the rule for VPNs with a real tunnel, and `get` under `--interface` were only read. No real Kubo or BitTorrent client was run, and no network had liars.
