# A call of `SetNames` that waited for another called a sound disk stalled

**Found by** a model that listed the known bugs, from the code.

**How it showed.** A call that had waited a second behind another failed 10 s later with "the disk does not keep up", and wrote nothing.

**Cause.** Its loop gave up its turn after any event, and so also after the first tick of the clock.

**Fix.** It gives up its turn only once it has had it.

**Cost.** None.

**Tests.** `TestNamesThatWaitForAnotherCallAreWritten`. `TestALargeLibraryIsListedInOrderAfterARestart` runs beside the other tests again.
