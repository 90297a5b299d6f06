# A cursor that was given for want of a roll call led to a time-out

**Found by** the full test suite, in which `TestScripts/follow` failed once on busy cores.

**How it showed.** In a healthy network of eight, `find` said that there might be more providers. Once the only one was blocked, it timed out in place of saying "not found".

**Cause.** Late replies had made the node take its uplink for full, and a page with records then does without the roll call. The search followed the cursor, but the next page was spared the call too, and so led nowhere.
A first guess was a failed round from the network's founding that was still being reused. 45 fresh networks did not show that, and forcing the uplink's rule showed the very message.

**Fix.** A later page that is unsure only for want of a roll call is read again with one. The rule for full uplinks also no longer applies among up to 64 members, whose pings cost no more than a lookup.

**Cost.** The last page of a scan may wait for a roll call under load.

**Test.** `TestAKeyWhoseOnlyOwnerIsBlockedIsNotFoundJustAfterAFullUplink` fails without the first change.
