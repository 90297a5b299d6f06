# Liars who join during a long partition let both sides pass

This is the open bug `lying-newcomers`. It breaks the promise that nothing settled is wrong beside a fifth of liars.

**Who found it.** A model that looked for a cure for [dead-identities](../membership/x-roll-too-high.md#dead-identities), by reading the code.

**How it showed.** A partition halves 32 honest members, and each half lapses from the other's lists. Four liars then join both sides, and say in their Pongs that they are not new. Each side hears 20 of a roll of 32, which passes a writer's and a reader's call. That is simulated, for the roll call alone. No lookup was made, and it has not been run on real processes.

**Cause.** The roll is a number, and rises only when the list outgrows it. Before the lapse the four would raise it to 36, which takes 22. After the lapse they fill empty seats. [The rule for newcomers](../../roll-call-witnesses.md#the-design) goes by each member's own word, so it holds back only honest ones.

**Ideas, untried.** While its reviews fail, a peer could count as old only those whom it had listed when one last passed. That takes names on disk, and a peer that was away, or has just joined, has none that are current.

**Test.** `TestNewcomersWhoDenyBeingNewDoNotLiftASideOverTheBar`, which is expected to fail.
