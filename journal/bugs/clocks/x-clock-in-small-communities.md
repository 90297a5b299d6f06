# In a small community, the vote on the clock stopped the wrong member

**Found by** a tester of the fixes for K3 and P6, on real processes.

**How it showed.** Of two members, one had a wrong clock, and the other refused to publish or renew. The last member of three signed nothing after a pause of 12 s, though its client was in touch. And a member
that was cut off could confirm its own clock.

**Cause.** Signing waited for the same verdict as erasing, and that comes from polls, which draw only members. One other member cast all 16 votes, or nobody did. The address book could also hold the peer itself, once its own
announcement had been forgotten, and its reply to itself counted as a vote and as a sign that its link worked.

**Fix.** A weaker verdict, `env.ClockAccepted`, is enough to sign by and not to erase by. It holds, 6 s after a start or a jump, if at least as many peers have shown our time, in a request or a poll, as have refused it. Three of them count at most, so four
refusers outweigh any number of liars. A peer never polls itself, and keeps itself out of its address book.

The member with the right time also stepped down after six minutes, since it took the other's refusals for probes that had brought no knock. Those no longer count.

**Tests.** `internal/dht/clockvote_test.go`.

**Cost.** A liar can have a peer with a wrong clock sign, if fewer than four others answer that peer. Two members who disagree, and have no client, both stop publishing.
