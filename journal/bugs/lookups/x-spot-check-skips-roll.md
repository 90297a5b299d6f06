# A spot check calls a page whole during a partition

**Found by** a model that listed what the roll call lacked.

**How it showed.** For up to 10 s after a partition began, a node that had just read a key returned its page without a cursor, although the other side could save further owners.

**Cause.** A spot check repeats a page on the word of three holders, and called no roll.

**Fix.** It calls the roll beside its three requests, wherever a full lookup would. If that fails, the key is read in full. Among up to 128 members a repeated lookup of providers therefore pings them all, and lookups that are made together share those pings.

**What is left.** Three holders who all lack a new owner hide it for up to 10 s, as they hide an update. That takes three liars, or a partition that begins and ends within those seconds.

**Test.** `TestASpotCheckDoesNotCallAPageWholeBeyondWhichARecordHasBeenSaved` fails without the fix.
