# A late heartbeat took back a move

**Found by** a model that tested homes and routers on real nodes: `reaching/late-heartbeat-takes-back-a-move`.

**How it showed.** Lookups with `online=true` gave an owner's new address, and then the old one again, up to 44 s after it had noticed its move.

**Cause.** A witness kept whichever heartbeat came last.

**Fix.** It ignores one that is older than the one it holds, or the same, unless the held one is dated ahead.

**What is left.** That script still fails in most runs, and its wrong answers now have no heartbeat: the check times out after 2 s, and the record's own address is given with `online` unknown.
The script holds datagrams in the receiving kernel's queue, where they probably keep their first arrival time. Members then count drops as `overloaded`, which a late datagram on a real line would not cause. That explanation has not been proved.
A copy of the script that loses the datagrams and sends them again 40 s later failed before the fix and passed after it, in one run each. With plain duplicates it passed on both builds.

**Cost.** A witness decodes the held heartbeat at each new one.

**Test.** `TestALateHeartbeatDoesNotReplaceANewerOne`.
