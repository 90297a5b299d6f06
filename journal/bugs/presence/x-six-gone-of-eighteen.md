# A stopped owner stayed unknown when 6 of 18 members had stopped too

**Found by** `TestHomes`, on real processes.

**How it showed.** After the fix for owners beyond a partition, the test failed in 5 runs of 5.

**Cause.** The silent may be a network of their own only if they are 8 or more. That count took every member who is no witness for silent.

**Fix.** It is the same estimate as for their share, in which polls stand in for those members.

**Cost.** Where just 8 or 9 members are cut off, a reader may count fewer, and call an owner there offline. This was not measured.

**Tests.** `TestHomes`, unchanged.
