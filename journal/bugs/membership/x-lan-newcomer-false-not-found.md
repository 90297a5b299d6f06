# A newcomer on a LAN said "not found" in its first second

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** In a community that meets by mDNS, 6 of 8 newcomers said "not found" for saved keys for up to 0.8 s. A member whose bootstrap name resolved late did the same.

**Cause, fix, test and cost** are those of [K5](k5-founder-without-its-store.md). Such a node knows of nobody at its start, and took itself for the first of its network. With that fix, 0 of 8 newcomers do.
