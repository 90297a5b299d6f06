# A founder on an image or an earlier release's backup denied saved keys

**Found by** a model that checked changed tests against 48d5d43a. It was then called first-day-image, and was later listed as a limit.

**How it showed.** A founder was put back at a new address, on a disk from when it was the only member. It and its newcomers said "not found" of its community's records.

**Cause.** There were three ways around the check of the machine's addresses.

- An image has the identity's mark that it is unused. That founded the community anew at every start, and skipped the check. 48d5d43a had no such mark, and waited.
- A store with a client's live record [was trusted](x-moved-founder-of-homes.md).
- An earlier release's store has no seal, so a backup of it passed for the node's own disk unless it had other addresses in it.

**Fix.** Only the operator's word skips the check, and an unused identity does not end a loss. The exception for clients is deleted. An earlier release's store that remembers no other member counts as a copy. In each case the founder is lost until earlier members answer, the operator runs `forget --anew`, or the longest lifetime has passed.

**What was considered.** An earlier client's answer could end the doubt. But it may have been off while the members came, so it would only make the wrong answer rarer.

**Cost.** A founder that is the only member times out on absent keys, and fails `/healthz`, after a restart at wholly new addresses and after its upgrade. That undoes the fix for a founder of homes, and lasts until one command or for 48 hours. The records that it holds are still returned. An address that changes while it runs, or at its router alone, costs nothing.

**What is left.** An image on a machine that has one of its old addresses looks like a founder that was only switched off.

**Tests.** `TestAFounderOnAnImageDeniesNoSavedKeyAtANewAddress` has the three ways, simulated. Three tests that demanded the old certainty now demand the doubt, and the same answers once the operator has spoken: `TestAFounderWhoseFriendsAreBehindRoutersIsLostAtANewAddressUntilItsOperatorSpeaks`, `TestALoneFounderOfAnEarlierReleaseIsLostUntilItsOperatorSpeaks`, and the case "moved" of `TestAFounderThatWasReplacedSettlesNothingOldWhenItIsBack`.
