# After a restart at a new address, torrents held back Kubo's records and renewals

**Found by** a tester of the clients, on real processes.

**How it showed.** A node with 900 announced torrents was started at a new address. Readers got Kubo's old address for 356 s, and a renewed offer of two minutes expired twice.

**Cause.** The table [hurried](x-restart-holds-back-leases.md) all 900 keys at once. The backlog put them before the router's later key, and before every renewal.

**Fix.** A door hurries 8 keys at a time. Each makes room for the next when it is confirmed, or when that has failed. In the backlog hurried keys get every other turn, and no more while other work can begin.

**Tests.** `TestHurriedKeysDoNotHoldBackARenewal` in `internal/dht`, `TestHurriedKeysGetEveryOtherTurnAndStarveNothing` in `publish` and `TestADoorHurriesOnlyAFewKeysAtATime` in `lease` failed before.
On real processes Kubo's record has the new address after 8 s, and nothing expires.

**Cost.** While renewals or a library wait too, hurried keys are confirmed at half the rate. A door hurries at most 16 keys a second.
