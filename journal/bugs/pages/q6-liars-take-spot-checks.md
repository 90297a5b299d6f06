# Q6: eight liars were given every spot check of a key

**Found by** a model that tested with lying members.

**How it showed.** Nine first pages in ten lacked a key's only real provider.

**Cause.** The three holders were drawn from those whose answers would pass, if there were eight. Liars who said that there was more made every honest holder fail that test.

**Fix.** Most of the home must pass. Drawing from all, and checking only if the three pass, would not do: each failed draw is followed by another, until the liars win one.

**Cost.** A key whose home is half liars gets no spot checks.

**Tests.** `TestAMinorityCannotTakeEverySpotCheck`, and the script `lying/liars-take-all-spot-checks`.
