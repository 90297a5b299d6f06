package wire

import (
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// NoticeHops is how often a Notice may be passed on: by a member of the watcher's zone, and by one of its witnesses.
const NoticeHops = 2

// Notice tells a watcher that a holder has taken a new version. It is only a hint, and is not answered.
type Notice struct {
	Watcher identity.ID
	// Hops is how often it may still be passed on.
	Hops int
	// Token is the Get.Watch that the holder at position Holder was given.
	Token   uint64
	Holder  keyspace.Point
	Version record.Version
}

func (*Notice) kind() kind     { return kindNotice }
func (*Notice) replySize() int { return 0 }

func (m *Notice) code(c *coder) {
	c.id(&m.Watcher)
	number(c, &m.Hops, 1)
	number(c, &m.Token, 8)
	number(c, &m.Holder, 8)
	c.version(&m.Version)
	c.bad = c.bad || m.Hops > NoticeHops
}
