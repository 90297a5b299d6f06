package lanternway

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expect(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

// eventually waits for longer than any machine should need.
func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func testnet(t testing.TB, nodes int) *Testnet {
	t.Helper()
	net, err := StartTestnet(t.Context(), nodes)
	check(t, err)
	t.Cleanup(func() { check(t, net.Close()) })
	return net
}

// start starts a node on loopback, by default in a new folder.
func start(t testing.TB, cfg Config) *Node {
	t.Helper()
	if cfg.Listen = "127.0.0.1:0"; cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	n, err := Start(t.Context(), cfg)
	check(t, err)
	t.Cleanup(func() { check(t, n.Close()) })
	return n
}

func keyNamed(name ...any) Key {
	key, _ := KeyOf(strings.NewReader(fmt.Sprintln(name...)))
	return key
}

func provide(t testing.TB, n *Node, key Key) Saved {
	t.Helper()
	saved, err := n.Provide(t.Context(), key, Offer{})
	check(t, err)
	return saved
}

func find(t testing.TB, n *Node, key Key, q Query) Answer {
	t.Helper()
	answer, err := n.Find(t.Context(), key, q)
	check(t, err)
	return answer
}
