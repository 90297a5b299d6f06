# Heavy loss ended a close count of clocks too soon

**Who found it.** An existing test, when an unrelated change gave it other random numbers.

**How it showed.** Under 50% loss, a node whose clock was six hours fast took it for agreed, although 24 of 42 members had the right time.

**Cause.** A count ended after three passes without a vote. It then stood at 16 to 16 with nine members unheard, and a tie goes to the node's own clock.

**Fix.** The quiet must last for as many passes as votes had kept coming. That makes it rarer, and not impossible.

**Cost.** A liar that votes late can draw a count out, up to the same 512 pings as before.

**Test.** `TestLossDoesNotDecideACloseCountOfClocks`.
