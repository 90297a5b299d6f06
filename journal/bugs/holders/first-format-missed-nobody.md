# A member on a data folder of the first release waited for nobody

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** A club of 12 ran 4aabb97. Its founder slept through an update, a withdrawal and a new key, was upgraded, and came on while the others were off.
The founder, a client and a newcomer then gave the old version, the withdrawn record and "not found", and `/healthz` was good. With the folders of the four later formats they timed out.

**Cause.** A member knows who is missing by the announcements in its lists. The first release kept only the contacts in its routing table, so its members seemed never to have had a neighbour.

**Fix.** The migration takes those contacts for lapsed members. Later formats are left alone, since their old contacts include members who left long ago.

**Cost.** Such a member now waits for those in its table who have left for good, as members on the other formats do. `forget` ends that.

**Test.** `TestAMemberOnTheFirstReleasesStoreWaitsForThoseWhoAreOff`.
