# A club waits for a member that is on as a client

This is the open bug `turned-client`.

**Found by** a model that tested the core, with random faults in small communities.

**How it shows.** One of a club's two members loses its open port, and goes on as a client. After a night both are on again. Keys without records then time out, pages have a cursor, and `/healthz` fails.
The status says that one member does not answer, while `members` shows it as both answering and awaited. That was so in both runs of the story, for the 150 s that were watched, and in a simulation for an hour. By the code it lasts for the longest lifetime.
If the port is open again in the morning, the key is not found at once. No answer is wrong.

**Cause.** Half of the members are missing after an absence, so the founder may lack records. A lapsed member is heard out only by a comparison. A client announces nothing, and nobody compares with it.

**Not tried.** A former member could hand over what it holds, and say since when it has not served. It is not enough that it answers, since it may have the only copy of a record.

**Test.** `TestAClubDoesNotWaitForAMemberThatIsOnAsAClient` is expected to fail. The script is `clubs/member_turned_client`.
