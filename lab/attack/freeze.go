package attack

import (
	"time"

	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/wire"
)

// pingLead is how long a freezer's ping goes before its late reply. It is more
// than a network's usual jitter, so that the two arrive in that order.
const pingLead = 100 * time.Millisecond

// freeze makes the asker believe that its own link is congested. A peer stops its lookups
// while more than 40% of its contacts' replies come late, and attackers can choose how many
// of those replies are theirs: a contact that has missed a request is pinged as soon as it
// shows a sign of life. So the freezer lets the request time out, pings the asker, and only
// then replies. The asker's ping is the next request, and the round begins again.
func (a *Attacker) freeze(q inquiry, body wire.Body) {
	if a.mustBePrompt(q) {
		a.reply(q, body)
		return
	}
	if q.Serving {
		a.after(link.ReplyWait, func() { a.ping(q.asker()) })
	}
	a.replyAfter(link.ReplyWait+pingLead, q, body)
}

// mustBePrompt reports whether a place in the asker's table depends on this reply, since a peer
// admits only those who answer in time. That is so while the first peers join and fill their
// tables, and later whenever the attacker has just applied to the asker.
func (a *Attacker) mustBePrompt(q inquiry) bool {
	applied, ok := a.applications.Get(q.Sender)
	return a.elapsed() < 0 || ok && a.now.Sub(applied) < link.ReplyWait
}
