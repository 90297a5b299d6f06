# Leads on the operator's tools in protocol 4

A model that tested upgrades, backups, small clubs, followed lists and the rule for VPNs had no time to follow these. A lead is not a known bug. The runs were at 46615e54, or on that with the fixes of its finds.

## Seen on real processes

- `/healthz` takes a test lookup that is refused as busy for a success. On the small side of a partition, under 60 and 200 lookups a second, it was good for about 4 and 12 s in which every call was refused.
- `forget` refused a founder as "lately answered" 80 s after its death, just after it had listed that founder as missing. That was one of two runs with two new members.
- If two clients replace the only member, `forget` on one leaves the other in `store-lost`, also after a night. One word is never enough for an island. The guide now says to run it on each.
- A newcomer that joins just after the founder has been forgotten times out for up to 28 s, as `holders_silent`.
- A key that was withdrawn in a backup, and provided again by a release before 664b5929, is not renewed after a restore. It expires like a key that was first provided after the backup.
- An upgrade from 29c9538 while the VPN is down publishes a running client at the home's address. That release kept no note of a VPN.
- 48d5d43a opened a small folder that this release had used, although the status says that an earlier release cannot. It was not tried with a VPN, whose notes it would drop.

## Only read

- On macOS and Windows, a confirmation that was undone under 48d5d43a leaves the program's last address in `programs.json`. The migration should then publish that program there again.
- A backup from before the seal, which is what the first step of the upgrade makes, does not count its member as one that has lost records. With 7 of a record's 8 signers off and that member restored, the version before should settle.
- A member that came on under 48d5d43a while the holders of later versions were off counts as complete when it is upgraded, so it goes on denying those.
- If the last members are upgraded while the first are off, their absence is short and the others have lapsed. They should then deny what the first have saved meanwhile.
- After `forget --anew`, a founder tells earlier members who are in doubt that it has missed nothing, as in [`merged-member`](holders/new-founder-vouched.md).
- The lookups that are answered during a mint leave out the node's own blocks, but not the owners on followed lists. That takes a folder with `followed.json` and no identity.
- `block --publish --listen` times the renewal of its file's record by the monotonic clock. After a sleep of over an hour, new followers should find no provider for up to 20 minutes.
- If another command sets the pointer and the blocks are changed back within 2 s, `block --publish --listen` does not notice for up to 20 minutes.
- A success of the health check stands in for up to 90 s while the next test is slow, where the guide says 30.

## Tried, with nothing found

- Three histories of about 12 minutes had 9 to 16 members and 3 clients, upgraded one by one from 48d5d43a or 664b5929. Restores of both formats, replaced members, `join`, `forget`, kills, pauses and cuts followed. Of about 47,900 lookups none was stale, denied or rolled back, and 339 failed. They had about 1,400 saved words.
- Backups of all five formats were restored after updates and withdrawals under both releases, and followed for three more days of 20 hours.
- Members on the folders of the four later formats gave no wrong answer after they had slept through updates. Those of 3bba735 and 48d5d43a were also tried with a sleep of 20 days.
- With 9 of 18 members upgraded, both sides saved updates. All were right 4 s after the last upgrade.
- A club healed after its founder's death, also after a night, and with clients that were upgraded from 48d5d43a, 29c9538 and 664b5929.
- Kubo, two IPNS names, Transmission and aria2 went through upgrades from 48d5d43a and 664b5929 with no step. With the node in a VPN, the torrent stayed at its address, and was withdrawn before the home's showed.
- The commands' flags, the metrics, the API's fields and the Go package's declarations lack nothing of 48d5d43a's beyond what the changelog says.
- `join` with a link from when a club was five times its size did no harm, also after a restart.

## Not tried

The Debian package and systemd, Docker, macOS and Windows, qBittorrent across an upgrade, the page, stores with over 47,000 records, and liars.

## The fixes of the data folder

Another model tried to break [the rule for data folders](../own-folder.md), and read the fixes above. These leads are only read.

- A token or a file of receipts in the data folder is opened before the node starts. If the disk is mounted during the mint, the node takes the real identity, but should keep the bare mount point's token and write its receipts there.
- A restore of the same identity can lose its `followed.json`, `programs.json` or `network.toml` to a change within three seconds, as it lost its blocks.
- A store that is deleted and made again as an empty file counts as another's, so the node does not write it anew from memory.
- A linked identity whose target is read-only cannot take the work of a raise, which is then done again at each start. `join` fails if `network.toml` is such a link. 48d5d43a replaced the link.
- If two nodes are first started at the same instant with one token file, the one that is refused may remove the token that the other has read.
- The documented backup by `tar` has only the link of a linked store or identity.
- A founder that has no other member is lost whenever its container gets a new address.

These worked on real processes, as an unprivileged user, through offers, blocks and restarts:

- A data folder that is a link, a relative path, a bind mount, an overlay, or in an overlay's lower layer.
- An identity that is a read-only link or bind mount, or is rewritten by `sed -i`. A linked store, blocklist or token.
- `cp -a`, `cp -al`, `chown`, `chmod` and `touch` on the folder of a running node. Its lock or store was deleted, and its folder was moved and linked back.
- The upgrade from 48d5d43a of clubs of 2, 3 and 9 members and a client, two of them after a night.
- The README's first file at difficulty 2, with a home that is a link, and a file of receipts that was truncated as logrotate does. This one ran as root.

Ten members also offered, withdrew and blocked for 150 s, once before the fixes and once after. They had 85 faults in all: kills, pauses, covering mounts, moved folders, deleted stores and live backups.
No identity was lost, nor any of about 6,000 confirmed words and 6,000 blocks, and no answer was wrong. In the last check 25 of 5,991 lookups got 503, which was not traced.

NFS, FUSE, FAT, and `rsync` and logrotate themselves were not tried. Nor were the fixes of the moderator, the VPN's migration and the new founder, beyond reading them.
