package proof

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestPublishedVectors(t *testing.T) {
	text, err := os.ReadFile("../../../docs/protocol-vectors.txt")
	if err != nil {
		t.Fatal(err)
	}
	v := map[string]string{}
	for line := range strings.Lines(string(text)) {
		if f := strings.Fields(line); len(f) == 2 {
			v[f[0]] = f[1]
		}
	}
	n := Network{Name: v["name"], Salt: unhex(v["salt"]), MemoryKiB: 256, MaxLifetime: 48 * time.Hour}
	signed := unhex(v["record"])
	record, err := n.Open(signed)
	if err != nil {
		t.Fatal(err)
	}
	position, _ := n.Position(v["holder.key"])
	for name, got := range map[string]string{
		"network":         fmt.Sprintf("%x", n.ID()),
		"holder.position": fmt.Sprintf("%016x", position),
		"key":             ContentKey(v["multihash"][4:]),
		"point":           fmt.Sprintf("%016x", n.Point(record.Key)),
		"asker.key":       record.Owner,
	} {
		if got != v[name] {
			t.Errorf("%s is %s, want %s", name, got, v[name])
		}
	}
	if got := fmt.Sprint(record.Addresses); got != "[/ip4/192.0.2.1/tcp/6881 /ip4/192.0.2.9/tcp/6881]" {
		t.Errorf("the addresses are %s", got)
	}
	if !n.Receipted(v["holder.key"], signed, unhex(v["receipt"])) {
		t.Error("the receipt was refused")
	}
	for i := range signed {
		signed[i] ^= 1
		if _, err := n.Open(signed); err == nil || n.Receipted(v["holder.key"], signed, unhex(v["receipt"])) {
			t.Errorf("a change to byte %d went unnoticed", i)
		}
		signed[i] ^= 1
	}
}

func TestOnlyThePortZeroIsLeftOutOfAnOwnersAddress(t *testing.T) {
	for port, want := range map[string]string{"0000": "/ip4/10.20.61.1", "1d4c": "/ip4/10.20.61.1/udp/7500"} {
		got, err := addressesIn(6, unhex("0a143d01"+port+"1101a2ff5ca8a9000005265c0000"))
		if err != nil || len(got) != 1 || got[0] != want {
			t.Errorf("the addresses are %v, with %v, and should be %s", got, err, want)
		}
	}
}
