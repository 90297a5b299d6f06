package marks

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

func version(t *testing.T, seq uint64) record.Record {
	t.Helper()
	var secret identity.Secret
	end := time.UnixMilli(1000)
	d := record.Draft{Key: record.ProvidersOf(nil), Owner: secret.Key(), Seq: seq, Expires: end, Keep: end}
	r, err := d.Sign(network.ID{}, identity.NewKeyring(secret))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestAnUpdateStandsInForAnOlderVersionOnceItIsDurable(t *testing.T) {
	var s markSet
	older, seen, update := version(t, 1), version(t, 2), version(t, 3)
	s.Restore(markOf(seen))
	if !s.Raise(update, false, func(mark) int { return 1 }) {
		t.Fatal("it was not kept")
	}
	if r, ok := s.Latest(seen, 0); !ok || r != seen {
		t.Error("the update counts before it is on disk")
	}
	if _, ok := s.Latest(older, 0); ok {
		t.Error("a rollback is shown while the update is being written")
	}
	if r, ok := s.Latest(older, 1); !ok || r != update {
		t.Error("the update does not stand in")
	}
	s.ForgetUpdate()
	if _, ok := s.Latest(seen, 1); ok {
		t.Error("a rollback is shown once the update is forgotten")
	}
}

func TestAMarkOutlastsItsCutoff(t *testing.T) {
	var s markSet
	r := version(t, 5)
	s.Restore(markOf(r))
	if len(s.Expire(r.Issued())) != 0 || s.Compare(version(t, 4)) >= 0 {
		t.Error("it went early")
	}
	if len(s.Expire(r.Issued().Add(time.Millisecond))) != 1 || len(s.All()) != 0 {
		t.Error("it stayed")
	}
}
