# What a month of evenings left open

[healing.md](healing.md#a-month-of-evenings) has the script, `diary.py`, and its first runs. Three things were open at 80f88db2. They were traced with a build that logged each member's tally
every 15 s, and a copy of the script that read the owner's status at each denial.

## A copy waited for all members at once

The guess was right. At each of 46 denials in seed 723 the owner's status said `copied-folder`, and no version of the key was live. A copy that is over 12 days old must number its
renewals above what a later word may have, so it waited until all members answered together. In a club of five where three in ten stay off, that is one evening in four.

A word that the copy lacks is from before its start, so a member that once lacks it can get it only from another. The copy now clears the members one by one, with one audit each, and keeps
that on disk. A member that has lost its disk clears nothing, since it may have passed the word to one that was cleared before. That took one flag in the audit's reply.

**The wait for a member that has not been on since remains,** so the script still reports denials on some seeds. Two histories give the copy the same members and the same answers.

| The missing member | To publish is |
|---|---|
| Has been off as long as all the others | Right |
| Ran on with the original, which changed the key and renewed it until yesterday | To undo that change for good |

`TestAFolderThatIsMovedAfterAHolidayLooksLikeABackupWhoseUpdateIsWithTheMissingMember` plays both. "Not found" is true in the first, since the record has expired. [A copy of the script](../lab/scripts/clubs/evenings.py) counts those denials apart.

| Option | Why it was not built |
|---|---|
| End the wait when the answering members have no doubt | They have none while a minority is missing, and that minority can hold a findable update |
| Let a copy's number lag one lifetime more than others', so that it need not wait | It would undo nothing for good. But readers would get the older version in the second history, and would have to keep their marks two days longer |

### The 17 older versions of seed 721

The excuse holds, by the nodes' logs. For 12, the only holder of the later words started 20 s into the evening, and the last such lookup ended then. For 5, two members could not reach each other because
both had moved, so a withdrawal reached one, who was off the next evening. They ended as its owner started. None of these words was saved. The limits did not say so in plain words, and now do.

## Forgetting one's own key

A member that had replaced the founder was both waiting for it and lost, and each took a `forget`. Forgetting the last missing member now ends the loss too. It does not at a founder, or while a bootstrap peer
answers, since that loss is about members whom nobody can name. There the step is `forget --anew`.

A first form also refused at any peer that had lost records. That failed, since a client that restarts with an empty store counts as one.

## The club of 30

Every failure there had the reason `holders_catching_up`, and the tallies show two causes.

| Cause | Outcome |
|---|---|
| 8 or more members are off, and nobody was on in the hours before. That is about seven evenings in ten | A limit. They can have saved anything in the afternoon, and nobody who is on would know. `TestEightWhoStayOffOneEveningLookLikeEightWhoHaveSavedInTheAfternoon` plays both histories. 48d5d43a denied the key in both |
| A restored member counted as an unheard signer until its own absence ended. In such a club that is seldom, so they piled up. Seed 729 had 7 on an evening with 6 missing, three days after all but one were restored | Cured. It counts until what it can have lost has expired |

Most failed lookups of published keys are of owners who are off, and who may be among those 8. The rest are of restored owners and of clients, whose word a holder cannot hear out. Having clients sign afresh,
as they do among under 8 members, was not built. Members come on all through an evening, and each would doubt what was signed before it came.

## Results

Each build had one run of seeds 721 to 730, all at once on four busy cores. The clubs have 3, 3, 4, 5, 6, 8, 12, 16, 21 and 30 members, and the second, third, fifth, seventh and ninth have `--newcomers=1`.

    diary.py --seed=721 --members=3 --clients=2 --evenings=10 --moves=0.1 --restores=0.05 --leaves=0.1

| Build | Published keys that settle | Keys without records | In the club of 30 | Denials by a waiting owner |
|---|---|---|---|---|
| 48d5d43a | 99.5% | 97.0% | | None |
| 2e8bb648, before these changes | 96.4% | 71.3% | 84% and 9% | 46, in seed 723 |
| With them, on 2085537f | 97.5% | 74.3% | 92% and 26% | 31, in seeds 725 and 726 |

The unchanged script would fail those two seeds. Each was the first evening of a copy that was 16 days old or more. The script's threads share their dice, so the histories differ between runs, and
**the last two rows differ by no more than chance.** What each cure gains by itself is shown only by its simulated test.
