package lanternway

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestABlockedOwnerIsInNoAnswerAndTakesNoPlace(t *testing.T) {
	t.Parallel()
	net, key := testnet(t, 8), keyNamed("popular")
	cfg := Config{Dir: t.TempDir(), Network: net.Network}
	reader, wanted := start(t, cfg), net.Nodes[7]
	for _, n := range net.Nodes {
		provide(t, n, key)
		if n != wanted {
			check(t, reader.Block(n.Key()))
		}
	}
	expect(t, reader.Block(reader.Key()), ErrInvalid)
	check(t, reader.Close())
	reader = start(t, cfg)

	isOther := func(r Record) bool { return r.Owner != wanted.Key() && r.Owner != reader.Key() }
	early := func(r Record) {
		if isOther(r) {
			t.Errorf("%v came early", r.Owner)
		}
	}
	for _, limit := range []int{1, 2, 20} {
		if a := find(t, reader, key, Query{Limit: limit, Early: early}); len(a.Records) != 1 || isOther(a.Records[0]) {
			t.Errorf("a page of %d has %+v", limit, a.Records)
		}
	}
	if held := reader.Held(); slices.ContainsFunc(held, isOther) {
		t.Errorf("it shows that it holds %+v", held)
	}
	_, err := reader.FindPeer(t.Context(), net.Nodes[0].Key(), Query{})
	expect(t, err, ErrNotFound)
	if a := find(t, wanted, key, Query{}); len(a.Records) != 8 {
		t.Errorf("another member finds %d providers", len(a.Records))
	}

	check(t, reader.Block(wanted.Key()))
	_, err = reader.Find(t.Context(), key, Query{Limit: 3})
	expect(t, err, ErrNotFound)
	check(t, reader.Unblock(net.Nodes[0].Key()))
	if a := find(t, reader, key, Query{}); len(a.Records) != 1 || len(reader.Blocked()) != 7 {
		t.Errorf("it finds %+v, and blocks %v", a.Records, reader.Blocked())
	}

	// A damaged list must not unblock anyone unnoticed.
	check(t, reader.Close())
	check(t, os.WriteFile(filepath.Join(cfg.Dir, "blocked.txt"), []byte("\nabc\n"), 0o600))
	cfg.Listen = "127.0.0.1:0"
	if n, err := Start(t.Context(), cfg); err == nil {
		t.Error("it started", n.Close())
	}
}
