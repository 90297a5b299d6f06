package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// falseNode says the same of one record in each way that a node can. Like an earlier release, it names its network
// only in its status.
func falseNode(t *testing.T, shown api.Record) *api.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		list := []api.Record{shown}
		var line any = api.Answer{Records: list, Settled: true}
		w.Header().Set("Content-Type", "application/x-ndjson")
		switch {
		case r.URL.Path == "/v1/status":
			line = api.Status{Peer: shown.Owner, NetworkID: publictest.Network().ID()}
		case r.URL.Path == "/v1/lookups":
			line = api.Lookup{Status: http.StatusOK, Records: list}
		case strings.HasPrefix(r.URL.Path, "/v1/pointers"):
			line = api.Pointer{Owner: shown.Owner, Expires: shown.Expires, Value: "false", Signed: shown.Signed}
		case r.URL.Query().Has("cursor"):
			p := api.ProblemOf(lanternway.ErrTimedOut)
			p.Unconfirmed, line = list, p
		case r.URL.Query().Has("early"):
			json.NewEncoder(w).Encode(api.Early{Record: shown})
		}
		json.NewEncoder(w).Encode(line)
	}))
	t.Cleanup(server.Close)
	c := api.NewClient(server.URL)
	c.Verify = true
	return c
}

func TestAClientThatVerifiesGivesOnlyWhatIsSigned(t *testing.T) {
	content, _ := lanternway.ParseKey(strings.Repeat("a", 40))
	owner, under, now := publictest.NewOwner(0, true), record.ProvidersOf(content.Multihash()), time.Now()
	d := publictest.Offer(under, now.Add(-time.Minute), 1)
	d.Addresses, d.IPs = nil, record.IPs{netip.MustParseAddrPort("192.0.2.7:1")}
	offer := owner.Sign(d).Signed()
	beat := wire.Heartbeat{At: now, IPs: record.IPs{netip.MustParseAddrPort("192.0.2.8:2")}}
	forgedBeat := beat.Pack()
	beat.Signature = identity.NewKeyring(owner.Secret).Sign(beat.Signable(publictest.Rules.ID()))

	for name, c := range map[string]struct {
		signed    string
		heartbeat wire.PackedHeartbeat
		want      string
	}{
		"another address":    {offer, "", "[/ip4/192.0.2.7/udp/1]"},
		"a move":             {offer, beat.Pack(), "[/ip4/192.0.2.8/udp/2]"},
		"a forged move":      {offer, forgedBeat, ""},
		"junk for a move":    {offer, "junk", ""},
		"junk":               {"junk", "", ""},
		"altered":            {strings.Replace(offer, "\xc0\x00\x02\x07", "\x06\x06\x06\x06", 1), "", ""},
		"another key's":      {owner.Sign(publictest.Offer(record.AddressOf(owner.Key), now, 1)).Signed(), "", ""},
		"a withdrawal":       {owner.Sign(publictest.Withdrawal(under, now)).Signed(), "", ""},
		"one that has ended": {owner.Sign(publictest.Offer(under, now.Add(-2*time.Hour), 1)).Signed(), "", ""},
	} {
		client := falseNode(t, api.Record{
			Owner: lanternway.PeerKey{6}, Expires: now.Add(time.Hour), Addresses: []string{"/ip4/6.6.6.6/tcp/6"},
			Signed: []byte(c.signed), Heartbeat: []byte(c.heartbeat),
		})
		var got []api.Record
		answer, _ := client.Find(t.Context(), content, api.Query{Early: func(r api.Early) { got = append(got, r.Record) }})
		_, err := client.Find(t.Context(), content, api.Query{Cursor: "unconfirmed"})
		got = append(append(got, answer.Records...), api.Unconfirmed(err)...)
		client.FindAll(t.Context(), []string{content.String()}, api.Query{}, func(l api.Lookup) { got = append(got, l.Records...) })
		for page := range client.WatchContent(t.Context(), []lanternway.Key{content}, api.Query{}) {
			got = append(got, page.Records...)
		}
		if (c.want != "" && len(got) != 5) || (c.want == "" && len(got) > 0) {
			t.Errorf("%s: it has come %d times", name, len(got))
		}
		for _, r := range got {
			if fmt.Sprint(r.Addresses) != c.want || r.Owner != owner.Key {
				t.Errorf("%s: got %v at %v", name, r.Owner, r.Addresses)
			}
		}
	}
}

func TestAClientThatVerifiesGivesAPointersSignedValue(t *testing.T) {
	owner := publictest.NewOwner(0, true)
	d := publictest.Offer(record.PointerOf(owner.Key, "latest"), time.Now(), 1)
	d.Addresses = record.Pieces("true")
	client := falseNode(t, api.Record{Owner: owner.Key, Expires: d.Expires, Signed: []byte(owner.Sign(d).Signed())})
	if p, err := client.FindPointer(t.Context(), owner.Key, "latest"); err != nil || p.Value != "true" {
		t.Fatalf("got %+v, %v", p, err)
	}
	if p, err := client.FindPointer(t.Context(), owner.Key, "other"); !errors.Is(err, api.ErrNoNode) || p.Value != "" {
		t.Fatalf("under another label: got %+v, %v", p, err)
	}
}
