# A founder whose friends were behind routers timed out at a new address

**Found by** a model that tested the core's fixes, with `fix-core-4/moved-founder-of-homes-doubts`.

**How it showed.** After a clean restart at a new address, keys without records gave 504 on the founder and its friends.

**Cause.** [An earlier fix](x-first-day-backup.md) took any store without another member for a possible backup. Friends behind routers are no members, and cannot end that doubt.

**Fix.** A store that holds another's live record is trusted.

**Cost.** A backup of such a store, restored elsewhere after members have come, denies their records, as it did before the earlier fix. A founder whose friends have no live record still doubts.

**Tests.** `TestAFounderWhoseFriendsAreBehindRoutersHasNoDoubtAtANewAddress`. `TestAFounderThatIsRestoredFromWhenItsFriendsWereBehindRoutersDeniesNoSavedKey` shows what is open.
