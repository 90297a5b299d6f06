# A test lookup that was refused as busy made the node look healthy

**Who found it.** A model that tested the operator's tools.

**How it showed.** On the small side of a partition, under 60 and 200 lookups a second, `/healthz` was good for about 4 and 12 s in which every call was refused.

**Cause.** A refused test counted as a success, and so ended the doubt that the lookups which timed out had raised.

**Fix.** A refused test shows nothing. The last outcome stands, unless a lookup has timed out since. A node that is only busy is still healthy.

**Cost.** An overloaded node whose lookups have begun to time out fails its check until a test is admitted and settles. The run on real processes was not repeated.

**Test.** `TestATestThatIsRefusedAsBusyEndsNoDoubt`.
