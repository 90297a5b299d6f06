# Overloaded holders can warn everyone though nothing is wrong (open)

**Found by** a tester of the last fixes, on real processes. It was probably caused by [the fix for a holder that reached both sides](x-bridged-holder-never-warns.md).

**How it showed.** Of 26 members, 14 had the least cap. They were asked for 130 lookups a second while libraries were published. In two runs of four, 2,237 and 1,344 of 6,500 lookups of saved keys timed out, and nearly all of absent keys for 40 s afterwards. Three runs before that fix had 2 to 170. No answer was wrong.

**Cause.** Not traced. By the code, every crowded holder now asks whether a home lacks its copies, and passes over the members who are busy. A copy that is still being stored may then be taken for one that the home has missed.

**Fix.** None was tried. The earlier fix stays, since without it readers got false answers.

**Test.** None shows this case. [The time-outs after an overload with sleeping members](../../../docs/bugs.md) have one, under K1.
