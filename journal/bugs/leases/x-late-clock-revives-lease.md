# A clock that was put right after the start published a client that had left

**Found by** a model that tested the operator's tools.

**How it showed.** A board without a battery lost power while its client seeded. Three days later it started with the time at which it had stopped, and 15 s later its clock stepped forward. Readers then got the client's address, as online.

**Cause.** Any step forward counts as a sleep, and `Publisher.Slept` added it to every lease. That included those which an earlier run's clock had dated.

**Fix.** `Slept` goes by `clockSteps.datedFrom`, as `SetBack` does. Until peers have agreed with the clock, it moves only the leases that are dated after the start.

**Cost,** read from the code. If a machine really sleeps between a start and its first agreement with peers, the leases from the disk count that time, until their programs call again.
An announce for a library is only noted in memory. If it comes before the step, and the machine was off for longer than the lease had left, that torrent is published again only at its next announce.

**Still open.** A clock that starts before the program's last call, as one that is saved hourly may, makes the lease look like one of this run, and the step still moves it.
Leaving out the leases that are dated in the future was considered and not tried. `Held.extendedBy` keeps that date when a live program calls, so such a program would lose its lease too. A cure has to note which leases have been asked for since the start.

**Tests.** `TestAClockThatIsPutRightAfterTheStartRevivesNoLease`, and the script `operator-4/late-clock-revives-departed-client`. `TestAClockThatStartsBeforeALeaseWasAskedForDoesNotReviveIt` shows what is open.
