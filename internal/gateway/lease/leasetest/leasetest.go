// Package leasetest has a ledger without a network, for the tests of gateways.
package leasetest

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// workers is how many rows a Ledger publishes at once.
const workers = 8

// Home is where a Ledger's node is.
var Home = netip.MustParseAddrPort("192.0.2.1:7500")

// A Publisher is told of each version that a Ledger signs, as the templates and the lifetime in it.
type Publisher interface {
	Provide(context.Context, lanternway.Key, lanternway.Offer) (lanternway.Saved, error)
	Withdraw(context.Context, lanternway.Key) (lanternway.Saved, error)
}

// A Ledger keeps real rows, and publishes each once after it has changed. It neither renews nor tries again.
// It is a lease.Node.
type Ledger struct {
	// Users, if set, is the user's renewed offer under every key.
	Users []multiaddr.Multiaddr
	// Ahead is how far the clock is ahead of other peers'.
	Ahead time.Duration

	to      Publisher
	mu      sync.Mutex
	changed *sync.Cond
	rows    []*row
	byKey   map[record.Key]*row
	permits map[string]ledger.Permit
	queue   []*row
	working int
	closed  bool
}

type row struct {
	ledger.Row
	key  record.Key
	busy bool
	err  error
}

// New returns an empty Ledger, which stops with the test.
func New(t *testing.T, to Publisher) *Ledger {
	l := &Ledger{to: to, byKey: map[record.Key]*row{}, permits: map[string]ledger.Permit{}}
	l.changed = sync.NewCond(&l.mu)
	t.Cleanup(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.closed = true
		for l.working > 0 {
			l.changed.Wait()
		}
	})
	return l
}

// Ledger returns l.
func (l *Ledger) Ledger() driver.Ledger { return l }

// Key returns the zero key.
func (l *Ledger) Key() lanternway.PeerKey { return lanternway.PeerKey{} }

// Load adds a row as a disk has it.
func (l *Ledger) Load(t *testing.T, key lanternway.Key, stored string) {
	t.Helper()
	loaded, _, err := ledger.Decode(stored)
	if err != nil {
		t.Fatal(err)
	}
	r := l.row(record.ProvidersOf(key.Multihash()))
	r.Row, r.Label = loaded, key.Multihash()
}

// Says returns the templates that the next version under key would have.
func (l *Ledger) Says(key lanternway.Key) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return fmt.Sprint(l.offerOf(l.Row(record.ProvidersOf(key.Multihash()))).Addresses)
}

// Use is as in [driver.Ledger], and so are the next two.
func (l *Ledger) Use(use func(ledger.Book)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	use(l)
	return nil
}

// Sync has no disk to wait for.
func (l *Ledger) Sync(context.Context) error { return nil }

// Await is explained at Use.
func (l *Ledger) Await(ctx context.Context, key record.Key) error {
	defer context.AfterFunc(ctx, func() { _ = l.Use(func(ledger.Book) { l.changed.Broadcast() }) })()
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.row(key)
	for ctx.Err() == nil && (r.busy || slices.Contains(l.queue, r)) {
		l.changed.Wait()
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return r.err
}

// Setting is as in [ledger.Book], and so are the rest.
func (l *Ledger) Setting() ledger.Setting {
	permit := func(source string) ledger.Permit { return l.permits[source] }
	return ledger.Setting{
		Now: time.Now(), Ahead: l.Ahead, IPs: record.IPs{Home}, MaxLifetime: 48 * time.Hour, Permit: permit,
	}
}

// Row is explained at Setting.
func (l *Ledger) Row(key record.Key) *ledger.Row { return &l.row(key).Row }

// Leased is explained at Setting.
func (l *Ledger) Leased() iter.Seq2[record.Key, *ledger.Row] {
	return func(yield func(record.Key, *ledger.Row) bool) {
		for _, r := range l.rows {
			if r.HasLeases() && !yield(r.key, &r.Row) {
				return
			}
		}
	}
}

// Mixed is explained at Setting.
func (l *Ledger) Mixed() iter.Seq[*ledger.Row] {
	return l.where(func(r *ledger.Row) bool { return r.Mixed })
}

// LeasedKeys is explained at Setting.
func (l *Ledger) LeasedKeys(gateway record.Writer) (n int) {
	now := time.Now()
	for range l.where(func(r *ledger.Row) bool { return r.Leases(gateway, now) }) {
		n++
	}
	return n
}

// Settled is explained at Setting.
func (l *Ledger) Settled(key record.Key) bool {
	task, _ := l.row(key).Due(l.Setting(), 0)
	return l.row(key).Stage == ledger.Saved && task != ledger.Replace
}

// Change is explained at Setting.
func (l *Ledger) Change(key record.Key, change func(*ledger.Row, ledger.Date)) error {
	r := l.row(key)
	change(&r.Row, ledger.Date{Time: time.Now(), Agreed: true})
	l.publish(r)
	return nil
}

// Permit is explained at Setting.
func (l *Ledger) Permit(source string, ips []netip.Addr) {
	switch {
	case len(ips) == 0:
		l.permits[source] = ledger.Suspended
	case slices.Contains(ips, Home.Addr()):
		l.permits[source] = ledger.Permitted
	default:
		l.permits[source] = ledger.Undecided
	}
	for _, r := range l.rows {
		l.publish(r)
	}
}

func (l *Ledger) row(key record.Key) *row {
	if l.byKey[key] == nil {
		r := &row{key: key}
		if l.Users != nil {
			offer := ledger.Offer{Lifetime: time.Hour, Renew: true}
			for _, a := range l.Users {
				offer.Addresses = append(offer.Addresses, a.Bytes())
			}
			r.Say(record.User, []ledger.Offer{offer}, ledger.Date{Time: time.Now(), Agreed: true})
		}
		l.byKey[key], l.rows = r, append(l.rows, r)
	}
	return l.byKey[key]
}

func (l *Ledger) where(match func(*ledger.Row) bool) iter.Seq[*ledger.Row] {
	return func(yield func(*ledger.Row) bool) {
		for _, r := range l.rows {
			if match(&r.Row) && !yield(&r.Row) {
				return
			}
		}
	}
}

func (l *Ledger) publish(r *row) {
	if task, _ := r.Due(l.Setting(), 0); task < ledger.Renew || r.busy || slices.Contains(l.queue, r) {
		return
	}
	l.queue = append(l.queue, r)
	if l.working < workers {
		l.working++
		go l.work()
	}
}

func (l *Ledger) work() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) > 0 && !l.closed {
		r, s := l.queue[0], l.Setting()
		l.queue, r.busy = l.queue[1:], true
		draft, offer := r.Draft(s, s.Now), l.offerOf(&r.Row)
		draft.Key = r.key
		version, err := draft.Sign(network.ID{}, identity.NewKeyring(identity.Secret{}))
		if err != nil {
			panic(err)
		}
		r.Sign(version, s)
		key, _ := lanternway.KeyFromMultihash(r.Label)

		l.mu.Unlock()
		if len(offer.Addresses) == 0 {
			_, err = l.to.Withdraw(context.Background(), key)
		} else {
			_, err = l.to.Provide(context.Background(), key, offer)
		}
		l.mu.Lock()

		r.busy, r.err = false, err
		if err == nil {
			r.Reach(version, ledger.Saved, l.Setting())
		}
		if task, _ := r.Due(l.Setting(), 0); task == ledger.Replace {
			l.publish(r)
		}
		l.changed.Broadcast()
	}
	l.working--
	l.changed.Broadcast()
}

func (l *Ledger) offerOf(r *ledger.Row) lanternway.Offer {
	s, offer := l.Setting(), lanternway.Offer{Once: true}
	for _, c := range r.Claims(s) {
		for _, a := range c.Addresses {
			address, err := multiaddr.NewMultiaddrBytes(a)
			if err != nil && len(r.Label) > 0 { // The row of an IPNS name has no label, and pieces in place of addresses.
				panic(err)
			}
			offer.Addresses = append(offer.Addresses, address)
		}
		offer.Once = offer.Once && c.Lifetime == 0
		offer.Lifetime = max(offer.Lifetime, c.Lifetime, c.Until.Sub(s.Now))
	}
	return offer
}

// EarlierOffer returns a row as an earlier release stored it, of a saved offer whose record ends at a given time.
func EarlierOffer(offer lanternway.Offer, ends time.Time) string {
	var addresses [][]byte
	for _, a := range offer.Addresses {
		addresses = append(addresses, a.Bytes())
	}
	draft := record.Draft{Seq: record.SeqAt(time.Now()), Expires: ends, Keep: ends, Addresses: addresses}
	draft.Key.Kind, draft.IPs = record.Provider, record.IPs{Home}
	version, _ := draft.Sign(network.ID{}, identity.NewKeyring(identity.Secret{}))
	text, _ := json.Marshal(map[string]any{
		"addresses": addresses, "lifetime": offer.Lifetime, "renew": !offer.Once,
		"record": []byte(version.Signed()), "saved": true,
	})
	return string(text)
}
