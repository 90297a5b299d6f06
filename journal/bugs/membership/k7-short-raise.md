# K7: after a raise at short notice, newcomers listed only each other

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** All 40 members took up a raise with six hours' notice. Newcomers then listed none of them, said not-found, and called records saved that only newcomers had signed for.

**Cause.** A member that had added a stamp went on with its chain, so its announcement was no news, and every list kept the one without the stamp. A newcomer took the first of those for a forgery, dropped the rest of the
reply, and counted the slice as compared.

**Fix.** A member whose stamp differs from the one in its own list signs a new announcement. One that is authentic but lacks a raise is no longer a forgery: gossip skips it, and goes on through the slice. Members still keep
such entries until they lapse. If they dropped them at a restart, the first to take up a raise would list nobody.

**Tests.** `TestANewcomerListsEveryoneAfterARaiseAtShortNotice` and `TestMembersWhoLackARaiseDoNotHideThoseWhoHaveIt`.

**Cost.** One new announcement from each member for each raise. A liar's reply can cost seven checks in place of one, as an honest reply does.

**What is left.** With under half a day's notice, members who have not taken up the raise are not listed by newcomers, as if its date had come.
