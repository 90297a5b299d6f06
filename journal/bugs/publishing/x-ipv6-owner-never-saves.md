# X: an owner with only IPv6 never saved some keys

**Found by** a model that checked histories of real processes.

**How it showed.** Ten of 90 members had IPv6. An owner with nothing else could not save 3 to 7 of 24 keys, since "only 6 answered".

**Cause.** A lookup ended after two rings if all who had been named had answered. Members in the other IP version fill the rings and are never named.

**Fix.** A publisher that has been named too few goes on to the last ring.

**Cost.** Such a publish takes up to two more rounds. The eight signers must still be among the closest 120 members or so, since those beyond refuse the record. So an owner cannot save all keys if under about a tenth of the members have its IP version.

**Test.** `TestAnOwnerWithOnlyIPv6SavesAtTheFewMembersWhoHaveThat`.
