# Where a node's processor time goes

**Problem.** We wanted twice the [baseline](baseline.md)'s lookups per CPU-second. And 160 nodes on two cores took about 180 µs for
each datagram, which limits [a large run](machines.md). No step here changes what the core decides: promise-1k has the same history.

All figures are real, from 3 cores of a virtual machine that other work kept at a load of 35 to 58. Only those taken side by side can
be compared. A *trickle* is 120 nodes on two cores, each asked by 25 new strangers a second, with the builds running at the same time.
It is a scratch program that is not in the repository. It counts a node's CPU for one request and its answer, mostly under
`SCHED_BATCH`. Without that, the first two steps took 233, 228 and 209 µs to 190, 189 and 176.

## Steps
| What | How we knew | Effect |
|---|---|---|
| A write deadline only when a send must wait | It is a timer, and ran out 50 ms after each answer | trickle: 216, 222, 202 µs to 189, 197, 179; 5.8 thread switches to 3.3 |
| Key agreement on the Edwards curve | A third of the trickle | 51 µs to 40 alone; trickle: on to 169, 172, 159 |
| Good signatures are remembered | 14% of `make bench` | 3% |
| An answer's lists stay on the stack | Half of 190 KB of garbage a lookup | `Keeper.Answer` from 7.3% to 3.5% |

Without vector instructions (`-tags purego`) the Edwards route gains nothing: 61 µs against 63.

**Argon2id stays the library's.** It allocates for every check, which with the collector is two fifths of a cold lookup. We wrote our own,
which reused its memory (abce054), and took it out again: the gain is not worth keeping a cryptographic primitive for.

| | The library | Our own |
|---|---|---|
| One check in a loop, µs | 168 | 151 |
| A trickle of strangers who need a check, µs | 484, 493, 448 | 352, 404, 344 |
| Minting on three cores, tries a second | 7,000 to 7,400, in 100 MB | 11,900 to 14,000, in 16 MB |

## Result
| Taken in turn | 23b45f9 | Before, 26956e2 | After, with our own Argon2id |
|---|---|---|---|
| `make bench`, lookups per CPU-second | 352, 327, 316 | 505, 544, 444 | 650, 586, 650 |
| the same without its first part, before the last step | 337, 335 | 534, 515 | 680, 616 |
| Private MiB with 1,800 records | | 7.8, 7.8, 7.7 | 7.5, 7.6, 7.6 |
| Trickle, µs | | 223, 251, 224 | 184, 203, 185 |
| A cold lookup in `bench/`, ms (promise, seed 1, once) | | 19.7 | 9.4 |

That is 1.8 to 2.06 times the baseline, and 1.9 on average: just short of the aim. With the next section's steps it is still short. On another
day, in turn, the baseline gave 373, 342 and 372, b88cdc9 gave 600 and 595, and those steps 679, 685 and 654. That is 1.86 times.

The figure of record is from a machine of 32 cores that ran nothing else, in turn, three times each. There every node has a core to wake on,
which costs both builds more for each lookup.

| `make bench` | 23b45f9 | 96073e3 |
|---|---|---|
| Lookups per CPU-second | 182, 185, 198 | **392, 411, 417** |
| p50, ms | 2.7, 2.7, 2.5 | 1.4, 1.4, 1.4 |
| p99, ms | 7, 7, 6 | **296, 11, 224** |
| Seconds for its 15,837 lookups | 6.4, 6.3, 5.8 | **15.5, 12.0, 14.1** |

That is 2.2 times by the medians, and 1.98 for our worst run against the baseline's best. The baseline has the better tail and ends sooner.
It rations nobody, and here each of 50 nodes asks the same few holders far more than a stranger may.

`make floods` **failed with both builds**, once each on the same busy cores. Under one identity's records 6,290 of 10,500 others were
served before, and 6,274 after. Each also missed one other row, with 491 of 500. The peaks were 56.8 and 57.2 MiB. The cause is not known.

## Letting the monitor sleep
Every ordinary system call wakes the runtime's monitor thread, which took a tenth of a node's time. So on Linux the socket
[sends and receives](../internal/host/udp/quiet.go) by raw calls. They cannot block, and are our only use of package unsafe. A sleeping
monitor preempts nobody, so one read in 64 is an ordinary one. Deadlines also have one goroutine now, since each new one grew its stack.

Runs in turn on the same virtual machines differed by a tenth with nothing changed. So the builds ran side by side, as 27 each of the 160
nodes on each of four 2-core machines, through the joins, with 64 shared keys. These are a node's µs for each datagram received.

| Before | 121, 129, 114, 129 |
|---|---|
| **Those two steps** | **100, 105, 94, 105** |
| and `GOGC=400`, which takes 15 MiB and not 6 | 102, 108, 97, 108 |
| and huge pages for the heap | 102, 107, 95, 105 |
| and for the program too | 99, 105, 93, 105 |

## The floor
A lookup in `make bench` has 28 datagrams of about 560 bytes, and 38% of lookups bring a record that is new to their node.

| | µs a lookup |
|---|---|
| Sealing and opening, 56 × 1.4 | 78 |
| New signatures, 0.38 × 38 | 15 |
| Writing and syncing marks, 0.38 × 35 | 13 |
| Sending and receiving, 28 × 1.4 | 40 |
| **Cryptography and system calls** | **146** |
| The same, if the datagrams must wake 50 processes (a C program took 115 to 211 for them) | 220 to 320 |

We are at 1,540 to 1,700, which is ten times the floor, or about six times with the waking. The floor is reckoned with warm caches,
which 50 processes on 3 cores never have, and leaves out HTTP and the updates among the calls. Before the raw calls, a lookup made 162 system calls and
48 thread switches. The runtime's monitor thread took 11%, allocation and collection 9%, the disk 7% and HTTP with JSON 6%.

## The p99 of 205 ms
Before b88cdc9, every slow lookup was for the most popular key, whose holders ration it and answer *hot*. A walk then hopes for caches until
`cachesEnd`, at 75 ms. But `Walk.Deadline` names that moment only if a cache has been seen, and none is counted inside the home. So the
walk sleeps, with nothing outstanding, until `pathsEnd` at four times the least patience of 50 ms. The faster the nodes, the more is
rationed, so one or two lookups in a hundred do this. Curing it changes what the core decides. Once each:

| | p99, ms | Packets |
|---|---|---|
| as it was | 204 | 29 |
| wake at `cachesEnd` after a *hot* answer too | 82 | 29 |
| in `weigh`, hope for caches only once one has been seen | 16 | 29 |

We took the second cure (b88cdc9). Its price is that more requests can go to holders who are busy.

## Tried and left
| | Gain | Why not |
|---|---|---|
| `SCHED_BATCH` | 689 to 732, once | the policy is the operator's to choose, and the lab [does](machines.md#before-250) |
| Timer slack of 10 ms | trickle: 1 to 2% | every timer is later |
| `fdatasync` | 725 to 721 | none here, on an ext4 without a journal; not tried on one with |
| circl's X25519 | 35 µs and 7 to convert, against 40 | no faster, and one more dependency |
| Argon2id over bytes, with vector XOR | 138 µs in a loop | no faster in a node, and harder to read |

The collector's pace was left alone, since marking is now 2% of `make bench`.

## Wrong guesses
I took the p99 for the pause before a walk starts over, which is also 200 ms at its shortest. I expected key agreement to be most of a
stranger's cost; it is under a third, and waking and sleeping cost as much. And a sync that skips the file's times bought nothing.
