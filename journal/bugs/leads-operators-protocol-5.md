# Leads on the operator's tools in protocol 5

A model that tested small clubs, upgrades, restores and `forget` just after [the roll call](../roll-call.md) was built had no time to follow these. A lead is not a known bug.
The runs were on e15cd0a3 and on builds of the following hour. A night was a stop of all nodes, and a start with their clocks ahead.

## Seen on real processes

- For about the first 10 s after all members have started, keys without records time out as `network_split`, although nothing is split.
- After one such start, a member whose roll had to fall saved nothing for two minutes, while the others did. Its first review had probably come before they were up.
- Before the leavers have lapsed, `forget` lists nobody, although the status advises it. Their keys have to be taken from `members`.
- On a client, the status advises `forget` as it does on a founder. That changes only the client's own roll.
- `find` does not print the reason of a time-out, although the API gives it.
- While 4 of 12 members were upgraded, those four gave the versions from before the other eight's saved updates as settled. That build did not yet call the roll for "settled". The changelog says only that neither side finds what the other publishes.
- Members who had stopped were still listed 32 minutes later, which is the lifetime of an announcement. This was not traced.
- After a restore of a backup from 29c9538 or earlier, a key that was withdrawn in it and provided again later expires, as [in protocol 4](leads-operators-protocol-4.md).

## Only read

- For `max_lifetime` after any `forget`, a founder's Pong carries its present roll. One that was off while its network grew, and returns to the small side of a long partition, should lower that side's rolls to its old one.
- `forget --anew` takes the lapsed off the roll, and the file `new-community`, which the guide says does the same, does not.
- A founder with a new identity is no voucher for clients that come by `join`, so they should keep their old roll until each runs `forget`.
- The first roll after an upgrade goes by the usual size, which knows nothing of members who were forgotten under the earlier release.
- The warning `few-answer` compares all who answer with the roll. It is missing whenever a call fails because some of those are newcomers, as after 5 of 12 had left and 2 had joined. There is then only the note `unsaved`.
- If `programs.json` is restored under a running node, confirmations fail until the restart, and the status does not say why.

## Tried, with nothing found

- Two histories of about 12 minutes had 12 and 20 members and 3 clients, upgraded one by one from 6c279caf and 48d5d43a. Restores of both formats, replaced members, `join`, `forget`, kills, pauses and cuts followed. Of 22,836 lookups none was stale, denied or rolled back, and 291 failed. They had 957 saved words.
- Five clubs grew from 1 member to 23 to 42, by old and new links, beside nights, restores, leavers and members who turned into clients. No saved key was denied.
- Clubs on the folders of 4aabb97, 3bba735, 29c9538, 664b5929 and 6c279caf were upgraded at once, changed, restored from their old backups and followed for three days.
- Members who slept through updates and an upgrade gave no wrong answer, alone or with a newcomer.
- `forget` on the founder healed clubs that fell from 20 to 10 and from 16 to 4 in about a minute. Latecomers followed, and a night undid nothing.
- A club of one healed after its founder's death and an upgrade.

## Not tried

Liars, the README's `share` and `get`, the page, the Debian package, Docker, macOS and Windows, a raise of the difficulty beside the roll, and a wait of `max_lifetime` in real time.
