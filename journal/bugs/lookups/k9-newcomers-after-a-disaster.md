# K9: after a disaster, a newcomer took up to a minute to get its list

**Found by** the soak, in simulation: kept seed 12042, whenever a change to the core rolled its dice badly.

**How it showed.** With 6 of 38 members left, some newcomers timed out for over a minute, and a record counted as lost.

**Cause.** A list is of use after three whole comparisons, each with a member drawn from it. The dead stay listed, and the newcomer waited out each in turn: 40 to 55 s in that run. Only then did it begin to poll, and the polls need 25 s.

**Fix.** When a comparison of a young list gets no reply, the next is put to twice as many partners at once, up to 8. All of them are heard out, so a liar gains nothing by being quick. The number falls again when they answer.
It is not raised while the peer is strained, or while nobody answers its polls.

**Test.** `TestANewcomerSoonHasItsListThoughMostMembersAreDead` in `internal/dht` took 18 s on average before.

**Cost.** A newcomer among the dead sends up to 8 times as many requests at once, within the same limit of 25 a second. On an ordinary day, a slice whose partner was silent is fetched from two.

**What is left** is the 25 s, which [cannot be shortened](r12-no-path.md).

**A client whose polls all missed dropped its list** (fixed). When none of its last 32 polls was answered it joined again, and each time distrusted its list, since it is not in it. Its lookups timed out until the list was whole again.
With 2 of 40 members in reach, that was seen in about one run of ten. A peer now joins again only if no listed member has answered anything else for 25 s either. A liar gains nothing by that, since it could as well answer the polls.
`TestAClientWhosePollsAllMissKeepsItsList` failed before. It costs nothing.
