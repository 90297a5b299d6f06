# A clock that was put right after the start published a client that had left

**Found by** a model that tested the operator's tools.

**How it showed.** A board without a battery lost power while its client seeded. Three days later it started with the time at which it had stopped, and 15 s later its clock stepped forward. Readers then got the client's address, as online.

**Cause.** Any step forward counts as a sleep, and `Publisher.Slept` added it to every lease. That included those which an earlier run's clock had dated.

**Tried.** `Slept` went by `clockSteps.datedFrom`, as `SetBack` does, and moved only the leases that were dated after the start. That cured the script, but not a clock that starts before the program's last call, as one that is saved hourly may.

A model that tested that change found that it unpublished a running client's library, since an announce for a long lease is only noted in memory. All 30 sampled torrents of 1,100 were not found for a minute, and 5 after three minutes (`final-4/late-clock-live-client.py`). That is worse than a departed client's address, so the change was undone.

**Still open.** A cure has to note which leases have been asked for since the start.

**Tests.** `TestAClockThatIsPutRightAfterTheStartRevivesNoLease` and `TestAClockThatStartsBeforeALeaseWasAskedForDoesNotReviveIt` are expected to fail. The script is `operator-4/late-clock-revives-departed-client.py`.

**Since then.** What this page leaves open has been [fixed](../../owners-clocks.md).
