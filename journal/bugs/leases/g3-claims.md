# G3: leases and calls by hand overwrote each other

**Found by** a tester of the gateways, with Kubo and three BitTorrent clients.

**How it showed.** A lease's retry brought back a saved withdrawal. A queued announce or Kubo's provide replaced an offer by hand, and quitting aria2 withdrew one. `attach --undo` left most torrents published, and hid a second client. Withdrawals freed no room.

**Cause.** The API and two lease tables all wrote the node's one record under a key, and none knew of the others.

**Fix.** There is one `lease.Table`, and the API publishes through it too. An offer by hand and each lease are claims, and the record has the addresses of them all, the user's first. A key without leases goes straight to the node, as before.
A call by hand first makes the key's worker let go, so that nothing queued or in progress can come after it. A withdrawal ends all claims. `--undo` ends one client's leases, through the new `/v1/release`, and looks again until the client's own queue is empty.

Handing every change to the node's backlog would have been simpler, but an announce would then wait behind a whole library.

**Tests.** `claims_test.go` in `lease`, of which `TestTheRecordFollowsFromTheClaims` compares the table with a plain list under random calls and crashes. `TestReleaseEndsOneClientsLeases` in `tracker`, and the CLI script `claims`.

**Cost.** The rule that an announce and `provide` replace each other is gone. A shared record lives as long as its longest claim, so an offer with a short lifetime outlives a stopped node by that much. `--undo` takes at least 2 s.
