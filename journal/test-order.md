# The order in which `make test` runs

**The problem.** CI failed twice in a row on tests that pass on a quiet machine. The first time a stall of a second passed for a second node in the folder.
The second time four tests of the Go package took a minute to start nine nodes, and then missed a receipt. `go test -race ./...` ran 32 packages at once, and about twenty of them were simulations that each fill every core.
So the tests on real sockets were starved for their whole time.

| Option | What happened |
|---|---|
| Longer limits in the tests | Not tried. A record of 2 s cannot be given more, and a limit that fits any load checks nothing |
| A holder whose disk has stalled answers a repeated request with "busy", so that its owner waits | Not built. `TestMembersWhoseDisksAreSlowAreNotTakenForGone` rightly demands that a call in a small network ends within 3 s if a disk stalls for good, and the owner cannot tell how long a stall will last |
| Everything at once, with the simulations at a low priority | Dropped. With all 32 cores busy, the host took 28% of the time, and it takes that from any priority. Linux also shares the cores by session before it looks at priorities |
| **The real-time tests first, four packages at a time, beside only the 32-bit tests on 14 cores** | Kept |
| **Their folders in memory,** but for the packages that are about file systems | Kept. In checked histories of 36 real nodes, stalls of the shared disk had been most of the slow calls |

No test's limits, workload or seed changed, but for one script. `unconfirmed.txtar` slept for 2 s in the hope that the ninth member of nine had a record that only eight need sign for.
That member is now one of eight, so it has signed, and the sleep is gone. What the script demands is the same.

## Cores of their own

In that order a run took 29 minutes on an idle machine, and 34 beside other work. For its first 18 minutes most cores were idle, since the simulations waited for tests that mostly wait themselves.

Now everything is compiled and linted first. Then the root package and the commands run alone, since they start hundreds of real nodes and each took 330 to 500 s of processor time in under two minutes.
They are also the only ones that [failed on starved cores](repeated-runs.md). The other real-time tests then get three eighths of the cores, with the two longest packages first, and the simulations run beside them on the rest.
A machine with under 24 cores keeps the earlier order. No test was dropped or changed for this.
