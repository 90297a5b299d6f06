package ipfs

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
)

// A namedNet is a test network in which the first node has published the first record of a name.
type namedNet struct {
	*testing.T
	nodes  []*lanternway.Node
	secret identity.Secret
	first  string
}

func newNamedNet(t *testing.T) *namedNet {
	net, err := lanternway.StartTestnet(t.Context(), 9)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { net.Close() })
	n := &namedNet{T: t, nodes: net.Nodes, secret: identity.Secret{7}}
	n.first = n.sign(1, time.Hour)
	n.publish(0, n.first)
	return n
}

func (n *namedNet) sign(sequence uint64, lifetime time.Duration) string {
	return ipnstest.Sign(n.secret, "/ipfs/value", sequence, time.Now().Add(lifetime))
}

func (n *namedNet) publish(node int, encoded string) {
	n.Helper()
	if err := Embedded(n.nodes[node]).PublishName(n.Context(), peerIDOf(n.secret.Key()), []byte(encoded)); err != nil {
		n.Fatal(err)
	}
}

// find tries again after a time-out that only the machine's load can have caused.
func (n *namedNet) find(node int) (string, error) {
	for {
		found, err := n.nodes[node].FindIPNS(n.Context(), n.secret.Key())
		if !errors.Is(err, lanternway.ErrTimedOut) || errors.Is(err, lanternway.ErrSuperseded) {
			return string(found), err
		}
	}
}

func TestANameKeepsItsSavedRecordAtANodeWhoseUpdateIsWaiting(t *testing.T) {
	n := newNamedNet(t)
	withhold := func(string) (string, error) { return "a hidden program", egress.ErrWithheld }
	err := Embedded(n.nodes[1]).publishName(t.Context(), peerIDOf(n.secret.Key()), []byte(n.sign(2, time.Hour)), false, withhold)
	if !errors.Is(err, egress.ErrWithheld) {
		t.Fatal(err)
	}
	if got, err := n.find(1); got != n.first {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestANewerRecordThatIsNotAtHandIsATimeOutUntilItHasExpired(t *testing.T) {
	n := newNamedNet(t)
	if err := n.nodes[1].AcceptIPNS(n.secret.Key(), []byte(n.sign(2, time.Hour))); err != nil {
		t.Fatal(err)
	}
	if got, err := n.find(1); !errors.Is(err, lanternway.ErrTimedOut) || errors.Is(err, lanternway.ErrNotFound) {
		t.Errorf("got %q, %v", got, err)
	}

	// On a starved machine the record may expire before it is accepted.
	for lifetime := 50 * time.Millisecond; n.nodes[1].AcceptIPNS(n.secret.Key(), []byte(n.sign(3, lifetime))) != nil; {
		lifetime *= 2
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := n.find(1)
	for ; errors.Is(err, lanternway.ErrTimedOut) && ctx.Err() == nil; _, err = n.find(1) {
		time.Sleep(100 * time.Millisecond)
	}
	if !errors.Is(err, lanternway.ErrNotFound) || !errors.Is(err, lanternway.ErrSuperseded) {
		t.Errorf("once it has expired, got %v", err)
	}
}

func TestAStrangersCopyWithEmptyUnsignedFieldsIsNotPassedOn(t *testing.T) {
	n := newNamedNet(t)
	n.publish(1, "\x0a\x00\x12\x00"+n.first)
	if got, err := n.find(2); got != n.first {
		t.Errorf("got %q, %v", got, err)
	}
}
