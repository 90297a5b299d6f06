# S6: liars got half of the places in links

**Found by** a model that tested with lying members.

**How it showed.** Five liars among 25 members named accomplices as sources, and had half of the places in an honest node's links.

**Cause.** A link drew from all who had answered a random lookup, and any holder can add to those.

**Fix.** It draws only from those whom the node itself lists, at the addresses that they have announced. A node that doubts what it sees passes on the peers that it was given.

**Cost.** None was measured.

**Tests.** `TestLiarsGetNoAccomplicesIntoAnInvitation`, and the script `lying/sources-fill-invitations`.
