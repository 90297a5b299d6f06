package attack

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/identity"
)

// A cover is the real peer that speaks for an attacker while it behaves
// honestly, so that it earns whatever trust the protocol has to give.
type cover struct {
	peer *dht.Peer
	out  *dht.Output
}

func (a *Attacker) takeCover(cfg dht.Config, settled func() dht.Surroundings) {
	a.keys = &sharedKeyring{Keyring: cfg.Keys}
	cfg.Keys = a.keys
	c := &cover{out: cfg.Out}
	c.do(a.now, func(*dht.Peer) {
		if settled != nil {
			c.peer = dht.NewSettled(a.now, cfg, settled())
		} else {
			// Only what was saved can make it fail.
			c.peer, _ = dht.New(a.now, cfg, slices.Values([]dht.Entry{}))
		}
	})
	a.cover = c
}

// do calls f, and takes all but the datagrams back out of the output. Attackers
// never crash, so their writes are as good as synced.
func (c *cover) do(now time.Time, f func(*dht.Peer)) {
	writes, notices := len(c.out.Writes), len(c.out.Notices)
	for f(c.peer); len(c.out.Writes) > writes; {
		n := len(c.out.Writes) - writes
		c.out.Writes = c.out.Writes[:writes]
		c.peer.Synced(now, n)
	}
	c.out.Notices = c.out.Notices[:notices]
}

// A sharedKeyring lets the cover open a box that the attacker has just read,
// which a keyring would take for a replay.
type sharedKeyring struct {
	identity.Keyring
	box, message []byte
}

func (k *sharedKeyring) Open(dst, box, header []byte, from identity.Key) ([]byte, error) {
	if !bytes.Equal(box, k.box) {
		message, err := k.Keyring.Open(nil, box, header, from)
		if err != nil {
			return nil, err
		}
		k.box, k.message = append(k.box[:0], box...), message
	}
	return append(dst, k.message...), nil
}
