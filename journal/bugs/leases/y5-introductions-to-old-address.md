# Y5: a large seeder could not be fetched from after its LAN address changed

**Found by** a model that tested the gateways, with qBittorrent and Transmission in two homes.

**How it showed.** A friend saw the seeder as online, and got none of four torrents in 90 s.

**Cause.** A library's announce changes nothing while its lease has long to run, and that included the address at which the node reaches the client. Introductions went to the machine's former address.

**Fix.** A changed address or name is written to the lease's note, without a publish. The address stays while the client still listens there, since libtorrent announces from each of its addresses in turn.

**Cost.** One write for each torrent after such a change.

**Test.** `TestALeaseFollowsItsClientOnTheLANWithoutAPublish` in `lease`.
