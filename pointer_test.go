package lanternway

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func readPointer(t *testing.T, n *Node, owner PeerKey, label string) (Record, error) {
	t.Helper()
	a, err := n.FindPointer(t.Context(), owner, label, Query{})
	if err != nil {
		return Record{}, err
	}
	if len(a.Records) != 1 || a.Records[0].Owner != owner || len(a.Records[0].Addresses) > 0 {
		t.Fatalf("a pointer's answer has %+v", a.Records)
	}
	return a.Records[0], nil
}

func TestAPointersValueComesBackAsItWasSet(t *testing.T) {
	t.Parallel()
	net := testnet(t, 10)
	owner, reader := net.Nodes[1], net.Nodes[2]
	template := "\x04\x00\x00\x00\x00" // how a multiaddr begins that is to be filled in
	for _, value := range []string{
		"release 12", "", template, "zwölf\r\n<b>", strings.Repeat("a", MaxValue), strings.Repeat("€", MaxValue/3),
	} {
		saved, err := owner.SetPointer(t.Context(), Pointer{Label: "caf\u00e9/stable", Value: value})
		check(t, err)
		got, err := readPointer(t, reader, owner.Key(), "cafe\u0301/stable")
		check(t, err)
		if got.Value != value || got.Seq != saved.Seq || len(saved.Receipts) < 8 {
			t.Errorf("%q comes back as %q, with %d receipts", value, got.Value, len(saved.Receipts))
		}
		parsed, err := ParseRecord(net.Network, got.Signed)
		check(t, err)
		if parsed.Value != value || !parsed.IsPointer("café/stable") || parsed.IsPointer("café") {
			t.Errorf("without a node it reads %+v", parsed)
		}
	}
	_, err := readPointer(t, reader, reader.Key(), "café/stable")
	expect(t, err, ErrNotFound)
	if own := owner.Published(); len(own) > 0 {
		t.Errorf("the owner provides %+v", own)
	}
}

func TestABadPointerIsRefusedAndLeavesTheLastValue(t *testing.T) {
	t.Parallel()
	net := testnet(t, 10)
	owner := net.Nodes[1]
	_, err := owner.SetPointer(t.Context(), Pointer{Label: "a", Value: "good"})
	check(t, err)
	for _, p := range []Pointer{
		{Label: "a", Value: strings.Repeat("a", MaxValue+1)}, {Label: "a", Value: "\xff"},
		{Label: "a", Lifetime: time.Millisecond}, {Label: ""}, {Label: "a "}, {Label: "a\nb"}, {Label: "a/"},
		{Label: "a/../b"}, {Label: "\xff"}, {Label: strings.Repeat("a", MaxLabel+1)},
	} {
		_, err := owner.SetPointer(t.Context(), p)
		expect(t, err, ErrInvalid)
	}
	if own := owner.Pointers(); len(own) != 1 || own[0].Value != "good" || !own[0].Saved {
		t.Errorf("it has %+v", own)
	}
}

func TestAPointerIsRenewedAcrossARestartUntilItIsWithdrawn(t *testing.T) {
	t.Parallel()
	net := testnet(t, 10)
	cfg := Config{Dir: t.TempDir(), Network: net.Network}
	owner, reader := start(t, cfg), net.Nodes[2]
	first, err := owner.SetPointer(t.Context(), Pointer{Label: "news", Value: "one", Lifetime: 6 * time.Second})
	check(t, err)
	check(t, owner.Close())
	owner = start(t, cfg)
	eventually(t, "a renewal", func() bool {
		r, err := readPointer(t, reader, owner.Key(), "news")
		return err == nil && r.Expires.After(first.Expires) && r.Value == "one" && r.Seq == first.Seq
	})

	_, err = owner.WithdrawPointer(t.Context(), "news")
	check(t, err)
	if _, err := readPointer(t, reader, owner.Key(), "news"); !errors.Is(err, ErrNotFound) || len(owner.Pointers()) > 0 {
		t.Errorf("a reader gets %v, and the owner has %+v", err, owner.Pointers())
	}
}
