# Members with the right time refused their own clocks for minutes

**Found by** a tester of the owners' fixes, on real processes. It was made worse by e37f8ef, the fix for [a large minority of fast clocks](x-fast-clocks-form-an-island.md#a-large-minority).

**How it showed.** Of 40 members who were off for 40 minutes, 10 came back with the right time and 7 with stale clocks. The 10 refused their own for 4 to over 7 minutes, and a third of their lookups succeeded.

**Cause.** The pings to the 30 lapsed members were treated as a sample of an endless crowd. The margin for chance then falls only with the root of their number, and took 210 pings to clear, though the same 7 refused again and again.
And once a clock was accepted, the pings slowed down while the verdict could still turn.

**Fix.** The peer also counts heads. It remembers who has agreed and who has refused, and allows three standard deviations only for the refusers whom the pings may have missed, a share that falls exponentially.
If more have agreed than that, it may sign. The pings keep their pace until each of the lapsed has had five. Erasing still waits for the sample.

| Right, wrong, all (virtual time) | The last refusal of a right clock, before | After |
|---|---|---|
| 10, 7, 38 to 43: six runs | 351 s to over 400 s | 46 to 101 s |

With 45% of 20 to 61 members on one fast clock and half of all datagrams lost, none signed in 18 runs, before or after.

**Test.** `TestMembersWithTheRightTimeSoonOutvoteFewerWithStaleClocksThoughMostAreOff` in `internal/dht` failed before. The tester's script passes.

**Cost.** Once four peers have refused a clock, up to 16 pings in 5 s go on after it is accepted, for about 3 s for each lapsed member. Up to 512 keys are remembered.

**What is left.** The right clocks still wait while the count is made. That takes longer with more lapsed members and a closer vote: about two minutes for 9 against 8 of 40, and three for 20 against 14 of 100.
`TestMembersWithTheRightTimeAreNotRefusedWhileTheyCountThoseWithStaleClocks` is expected to fail.
