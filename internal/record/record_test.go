package record

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

var (
	now   = time.UnixMilli(1_800_000_000_000)
	owner = identity.Secret{1}
	keys  = identity.NewKeyring(owner)
	net   = network.ID{1}
	home  = IPs{netip.MustParseAddrPort("192.0.2.1:7500"), netip.MustParseAddrPort("[2001:db8::1]:7501")}
	draft = Draft{
		Key: ProvidersOf([]byte("content")), Owner: owner.Key(), Seq: SeqAt(now) + 7, Issued: now.Add(7 * time.Second),
		Expires: now.Add(time.Hour), Keep: now.Add(2 * time.Hour), IPs: home,
		Claims: []Claim{
			{Writer: Everyone, Edit: Millis(now) - 9},
			{Writer: User, Edit: Millis(now), Lifetime: time.Hour},
			{Writer: Tracker, Edit: Millis(now) - 5, Until: now.Add(time.Minute), Addresses: addresses(
				"/ip4/0.0.0.0/tcp/6881", "/ip6/::/tcp/6881", "/ip4/198.51.100.1/tcp/6881",
			)},
		},
	}
)

func addresses(texts ...string) (binary [][]byte) {
	for _, text := range texts {
		binary = append(binary, multiaddr.StringCast(text).Bytes())
	}
	return binary
}

func fieldsOf(r Record) Draft {
	return Draft{r.Key(), r.Owner(), r.Seq(), r.Issued(), r.Expires(), r.Keep(), r.Withdrawn(), r.Claims(), r.IPs(), nil}
}

func TestARecordSaysWhatWasSigned(t *testing.T) {
	r, err := draft.Sign(net, keys)
	if err != nil || !reflect.DeepEqual(fieldsOf(r), draft) {
		t.Fatalf("got %+v, %v", fieldsOf(r), err)
	}
	if !r.Live(draft.Expires.Add(-time.Nanosecond)) || r.Live(draft.Expires) {
		t.Error("it does not end at its expiry")
	}
	if r.Edit() != Millis(now) || r.Renewal() != 7 {
		t.Errorf("its numbers are %d and %d", r.Edit(), r.Renewal())
	}
}

func TestAReaderCanPutNewerIPsIntoARecord(t *testing.T) {
	r, _ := draft.Sign(net, keys)
	atHome := addresses("/ip4/192.0.2.1/udp/7500", "/ip6/2001:db8::1/udp/7501",
		"/ip4/192.0.2.1/tcp/6881", "/ip6/2001:db8::1/tcp/6881", "/ip4/198.51.100.1/tcp/6881")
	if !reflect.DeepEqual(r.Addresses(), atHome) {
		t.Errorf("as signed it has %x", r.Addresses())
	}
	moved := addresses("/ip4/192.0.2.2/udp/9", "/ip4/192.0.2.2/tcp/6881", "/ip4/198.51.100.1/tcp/6881")
	if got := r.AddressesAt(IPs{netip.MustParseAddrPort("192.0.2.2:9")}); !reflect.DeepEqual(got, moved) {
		t.Errorf("after the move it has %x", got)
	}
}

func TestARecordHasOnlyTheIPsThatItsAddressesNeed(t *testing.T) {
	for text, want := range map[string]IPs{"/dns/example.org/tcp/1": {}, "/ip6/::/tcp/1": {1: home[1]}} {
		d := draft
		d.Claims = []Claim{{Writer: Everyone, Edit: 1}, {Writer: User, Edit: 2, Lifetime: time.Hour, Addresses: addresses(text)}}
		if r, _ := d.Sign(net, keys); r.IPs() != want {
			t.Errorf("with %s it gives away %v", text, r.IPs())
		}
	}
}

func TestADozenAddressesOfALibp2pHostFit(t *testing.T) {
	const (
		id   = "/p2p/12D3KooWDpJ7As7BWAwRMfu1VU2WCqNjvq387JEYKDBj4kx6nXTN"
		cert = "/certhash/uEiDDq4_xNyDorZBH3TlGazyJdOWSwvo4PUo5YHFMrvDE8g"
	)
	var texts []string
	for _, transport := range []string{"/tcp/4001", "/udp/4001/quic-v1", "/udp/4001/webrtc-direct" + cert, "/udp/4001/quic-v1/webtransport" + cert + cert} {
		for _, ip := range []string{"/ip4/0.0.0.0", "/ip6/::", "/ip6/2001:db8::7"} {
			texts = append(texts, ip+transport+id)
		}
	}
	d := draft
	d.Claims = []Claim{{Writer: Router, Edit: 1, Until: d.Expires, Addresses: addresses(texts...)}}
	if r, err := d.Sign(net, keys); err != nil || len(r.Addresses()) != 12 {
		t.Errorf("it has %d addresses: %v", len(r.Addresses()), err)
	}
}

func TestARecordOfProtocol2IsStillGood(t *testing.T) {
	body := append(draft.Key.Append(nil), draft.Owner[:]...)
	for _, at := range []time.Time{now, draft.Expires, draft.Keep} {
		body = appendNumber(body, Millis(at), timeSize)
	}
	body = append(body, 0, 2, 1, 2, 1, 3)
	signature := keys.Sign(signable("record", net, string(body)))
	r, err := Parse(string(append(body, signature[:]...)))
	if err != nil || r.Verify(now, net, 2*time.Hour, keys) != nil {
		t.Fatalf("it is refused: %v", err)
	}
	if got := r.AddressesAt(home); r.Seq() != SeqAt(now) || !r.Issued().Equal(now) || !reflect.DeepEqual(got, [][]byte{{1, 2}, {3}}) {
		t.Errorf("it reads as %+v", fieldsOf(r))
	}
	if later, _ := draft.Sign(net, keys); !later.Supersedes(r) || !later.Edits().Cover(r.Edits()) {
		t.Error("a renewal does not replace it")
	}
}

func TestAVersionMayBeDatedAheadButNotLiveLongerThanANewOne(t *testing.T) {
	const longest = 48 * time.Hour
	latest := draft.Expires.Add(-longest - network.Skew)
	r, _ := draft.Sign(net, keys)
	if err := r.Verify(latest, net, longest, keys); err != nil {
		t.Errorf("at the limit: %v", err)
	}
	if err := r.Verify(latest.Add(-time.Millisecond), net, longest, keys); !errors.Is(err, ErrFuture) {
		t.Errorf("beyond the limit: %v", err)
	}
}

func TestAVersionCannotBeIssuedAfterReadersMayHaveForgottenItsEdit(t *testing.T) {
	for lag, want := range map[time.Duration]error{-1000 * time.Hour: nil, MaxLag: nil, MaxLag + time.Millisecond: ErrLifetime} {
		d := draft
		d.Seq = SeqAt(d.Issued.Add(-lag))
		if r, _ := d.Sign(net, keys); !errors.Is(r.Verify(now, net, 2*time.Hour, keys), want) {
			t.Errorf("one that is issued %v after its edit is not judged as %v", lag, want)
		}
	}
}

func TestEveryByteIsSigned(t *testing.T) {
	r, _ := draft.Sign(net, keys)
	if r.Verify(now, net, 2*time.Hour, keys) != nil || r.Verify(now, network.ID{2}, 2*time.Hour, keys) == nil {
		t.Error("a record must verify in its own network and no other")
	}
	for i := range r.signed {
		b := []byte(r.signed)
		b[i] ^= 1
		if altered, err := Parse(string(b)); err == nil && altered.Verify(now, net, 1000*time.Hour, keys) == nil {
			t.Errorf("byte %d can be altered", i)
		}
	}
}

func TestOnlyAPeerOwnsItsAddress(t *testing.T) {
	d := draft
	d.Key = AddressOf(identity.Secret{2}.Key())
	if _, err := d.Sign(net, keys); !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

func TestOversizedRecordsAreRefused(t *testing.T) {
	var distinct [][]byte
	for i := range 4 {
		distinct = append(distinct, bytes.Repeat([]byte{byte(i)}, 250))
	}
	for _, many := range [][][]byte{distinct, slices.Repeat(distinct[:1], 20), slices.Repeat([][]byte{{1}}, 256)} {
		d := draft
		d.Claims, d.Addresses = nil, many
		if _, err := d.Sign(net, keys); !errors.Is(err, ErrTooLarge) {
			t.Errorf("%d addresses gave %v", len(many), err)
		}
	}
}

func TestAReceiptCoversOneVersion(t *testing.T) {
	later := draft
	later.Seq++
	r, _ := draft.Sign(net, keys)
	next, _ := later.Sign(net, keys)
	lot := LotOf([]Record{next, r}, []byte{LeastHeld - 1, LeastHeld})
	shared := Receipt{owner.Key(), keys.Sign(LotReceipt(net, lot)), lot}
	if !shared.Covers(r, net, identity.Verify) || shared.Covers(next, net, identity.Verify) {
		t.Error("a lot's receipt must cover what is held, and not what was refused")
	}
	receipt := Receipt{Peer: owner.Key(), Signature: r.Acknowledge(net, keys)}
	if !receipt.Covers(r, net, identity.Verify) || receipt.Covers(next, net, identity.Verify) {
		t.Error("a receipt must cover its record and no other")
	}
	if !next.Supersedes(r) || r.Supersedes(next) || r.Supersedes(r) {
		t.Error("versions are out of order")
	}
}

func FuzzParse(f *testing.F) {
	r, _ := draft.Sign(net, keys)
	f.Add(r.Signed())
	f.Fuzz(func(t *testing.T, signed string) {
		r, err := Parse(signed)
		if err != nil {
			return
		}
		if size := len(slices.Concat(r.Addresses()...)); size > 2*maxExpanded {
			t.Errorf("its addresses come to %d bytes", size)
		}
		d := fieldsOf(r)
		again, err := d.Sign(net, keys)
		if errors.Is(err, ErrTooLarge) || len(d.Claims) == 0 {
			return
		}
		if err != nil || again.Seq() != r.Seq() || fmt.Sprint(again.Claims()) != fmt.Sprint(d.Claims) {
			t.Errorf("it reads differently once it is signed again: %v", err)
		}
	})
}
