package via

import (
	"encoding/json"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

func FuzzQuestion(f *testing.F) {
	key := record.ProvidersOf(nil)
	for _, q := range []Question{{Key: key}, {Key: key, Salt: 7, After: 9}, {Key: key, Owners: []record.Tag{1, 1 << 63}}} {
		f.Add(q.String())
	}
	parse := func(text string) (Question, error) {
		key, query, _ := strings.Cut(text, "?")
		values, _ := url.ParseQuery(query)
		return ParseQuestion(key, values)
	}
	f.Fuzz(func(t *testing.T, text string) {
		q, err := parse(text)
		if err != nil {
			return
		}
		if again, err := parse(q.String()); err != nil || !reflect.DeepEqual(q, again) || len(q.Owners) > PageSize {
			t.Fatalf("%+v is read back as %+v, %v", q, again, err)
		}
	})
}

// FuzzReply has one record that is signed, so no reply may show any other.
func FuzzReply(f *testing.F) {
	now, secret, q := time.UnixMilli(1_800_000_000_000), identity.Secret{1}, Question{Key: record.ProvidersOf(nil)}
	keys := identity.NewKeyring(secret)
	only, err := record.Draft{
		Key: q.Key, Owner: secret.Key(), Seq: record.SeqAt(now), Expires: now.Add(time.Hour), Keep: now.Add(time.Hour),
	}.Sign(network.ID{}, keys)
	if err != nil {
		f.Fatal(err)
	}
	list := []Signed{{[]byte(only.Signed())}}
	for status, reply := range map[int]Reply{
		http.StatusOK:             {Settled: true, Records: list, More: true},
		http.StatusNotFound:       {Settled: true, Ended: list},
		http.StatusGatewayTimeout: {Unconfirmed: list, Reason: "no_peers"},
	} {
		body, _ := json.Marshal(reply)
		f.Add(status, body)
	}
	f.Fuzz(func(t *testing.T, status int, body []byte) {
		reply, err := readReply(status, body)
		if err != nil {
			return
		}
		heard := examine(reply, q, func(r record.Record) error { return r.Verify(now, network.ID{}, time.Hour, keys) })
		if slices.ContainsFunc(slices.Concat(heard.listed, heard.ended), func(r record.Record) bool { return r != only }) {
			t.Fatalf("a record that nobody signed has passed: %+v", heard)
		}
		if heard.err == nil && status != http.StatusOK && status != http.StatusNotFound {
			t.Fatalf("the status %d has passed for an answer", status)
		}
	})
}
