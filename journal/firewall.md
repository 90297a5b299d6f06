# Faults on real packets

**Problem.** A real run must lose, block and delay packets exactly as the plan says, since the checker works out from the same plan
who could reach whom. It must do so for 50,000 peers on machines that are not ours to leave rules on, and the delay must hold when
the nodes fill the cores. The kernels at hand have no netem and no nftables `queue`. All figures here are real unless marked.

## Which pairs are blocked

A list of pairs grows with the square of the network, and nftables' own hashes cannot give one-way or skewed blocks that the checker
could work out again. So the plan blocks pairs of 1,024 classes, and a peer's port shows its class. One rule,
`udp sport & 1023 . udp dport & 1023 @blocked drop`, and one set of about 52,000 entries serve a network of any size. One machine of
250 derives promise-50k with a 10,000-ID eclipse and a partition, and raises its rules, in 3 s and 400 MiB.

## Who writes the rules

`nft` and `iptables` read best, but each machine would need both, and a lab that is killed leaves their rules behind. The lab speaks
netlink instead, and its table belongs to its socket, so the kernel cleans up. The price is a page of rules in the kernel's own
instructions. Without root all of it works in a user namespace but for rewriting packets, which only rebinds need.

## Holding packets

`go test ./lab/fleet/firewall -run '^$' -bench Delay -benchtime 1x`, once each on an idle 2-core virtual machine. Lateness is from
socket to socket, and the CPU includes the sender's and the receiver's.

| Packets a second | go-nfqueue, a timer for each packet | Our own, in batches each millisecond |
|---|---|---|
| 1,000 | p50 0.5 ms, p99 1.1 ms, 94 µs of CPU each | 1.1 ms, 2.0 ms, 72 µs |
| 10,000 | 0.5 ms, 1.2 ms, 38 µs | 1.1 ms, 2.0 ms, 20 µs |
| 50,000 | 2.4 ms, 138 ms, 29 µs | 1.2 ms, 2.5 ms, 13 µs |
| 100,000 | 1 s, 1.5 s, a third lost | 1.4 ms, 20 ms, 11 µs |

The library came first. In a run of 1,000 nodes the lab then took 3.5 cores for about 30,000 packets a second, most of it in waking
goroutines and in system calls, and it fell 4 s behind when the machine got busy. Batches cost half a millisecond more and need 170
lines of netlink, and we took them. Either way a delay counts from the kernel's timestamp, so reading late adds nothing.

## When the cores are full

I thought that niceness -15 would keep the queue on time. On four 2-core machines it did up to about 80% CPU (p99 under 32 ms), and was
seconds late under overload: against 160 runnable nodes, that niceness is worth only a seventh of the machine. With 500 lookups a second
on 200 peers and 2 cores, p99 was under 1,024 ms at -15 and under 64 ms at -20, one run each. Starting 160 nodes at once gave 32 to 256 ms;
one at a time, 16 to 128 ms; and at -20 as well, 8 to 16 ms. Past saturation the queue is still late, and the report says by how much.

## A delay that passed for a backlog

A node takes a datagram's kernel stamp for the time at which it reached the socket. The kernel stamps it before our queue, so every datagram seemed to have waited for its whole delay,
and every wait was lengthened by that. Among 100 real nodes the median lookup took 493 ms, and 358 in the simulator. Delaying packets on their way out would leave them charged to the sender's buffer. So the last rule
replaces each packet by a copy that goes through the loopback device, which stamps it afresh. The median was then 375 ms. I had blamed the gauge, the window and the timers first.

## A wrong guess

The first run of promise-1k took 15 s for each publish, with 750 nodes waiting on one disk, and I blamed the disk. With the folders in
memory it took just as long, and so did the simulator: the cause was attackers who forge contacts. The folders stayed in memory on one
machine, since a disk shared by 800 is a limit that no real node has, and SIGKILL tests no sync anyway.

## Does it agree with the simulator?

promise-1k at commit 589f5d0, one run each, on a busy 32-core machine. Most lookups of that core time out against `forge`, which leaves
no percentile to compare, so it was also run with `--set 'attack.0.behave=["withhold","replay","stall"]'`.

| | Success | p50 | p99 | First record p50 | Packets |
|---|---|---|---|---|---|
| as it is: real | 25.8% | never | never | 109 ms | 86 |
| simulated, grown | 26.0% | never | never | 107 ms | 86 |
| simulated, settled | 34.6% | never | never | 97 ms | 80 |
| three behaviours: real | 99.70% | 2,775 ms | 6,352 ms | 99 ms | 68 |
| simulated, grown | 99.73% | 2,750 ms | 6,316 ms | 99 ms | 68 |
| simulated, settled | 99.86% | 2,634 ms | 6,088 ms | 92 ms | 67 |
