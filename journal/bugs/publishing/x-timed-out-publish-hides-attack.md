# A publish that ran out of time in a crowd did not tell of the attack

**Found by** a model that traced why `TestAnAttackIsToldOf` failed on busy machines.

**How it showed.** The answer said `attacked: false`, and the status stopped counting the key as attacked, just when the crowd did most harm. The test failed whenever two publishes in a row timed out.

**Cause.** An attempt asked its lookup about the crowd only when the offer ended by itself.

**Fix.** It also asks when it stops the offer.

**Test.** `TestAPublishThatRunsOutOfTimeInACrowdTellsOfTheAttack`.
