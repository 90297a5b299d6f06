# Two fast clocks confirmed each other, and erased copies and marks

**Found by** a tester of the fix for [K3](k3-fast-clock.md), on real processes.

**How it showed.** Two of 12 members ran with clocks three days fast, as two nodes on one machine would. The other ten refused them all the while. Within minutes both had erased their copies and marks, so saved keys gave 404 and a withdrawn record came back.

**Cause.** Polls draw the members who are live by the peer's own clock. By a fast one, all who have the right time have lapsed. So the clock on trial picked its own voters.

**Fix.** The polls' verdict is enough to erase by only if the live members outnumber the lapsed. Otherwise the peer pings one lapsed member every 6 s. After 16 such pings, the live must outnumber the lapsed who, by that sample, refuse its time.
If fewer than 24 are live, it also waits for 150 minutes, since they may be one household whose link is down. Meanwhile it signs as before, [unless the lapsed refuse it](x-fast-clocks-form-an-island.md).

**Tests.** `TestFastClocksDoNotConfirmEachOther` failed before, both with the link up and with it down. `TestTheLastTwoMembersComeToConfirmTheirClocks` guards against never erasing. The tester's script and its control pass.

**Cost.** A peer that starts to find half of its members lapsed erases about 100 s later, and sends those pings. In a community that has shrunk so to under 24, a node that never runs for 150 minutes keeps what has expired. That takes only room.

**Since then,** peers who share a wrong clock and hear nobody else [wait for two days](k3-fast-clock.md), if they are under two fifths of the usual members.
