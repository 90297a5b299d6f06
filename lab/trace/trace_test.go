package trace

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAWrongLookupIsTracedAcrossMachinesAndAPowerCut(t *testing.T) {
	data, picked, otherData, otherOut := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	before, after := history.CallID{Peer: 1, Key: 7, Start: time.Second}, history.CallID{Peer: 1, Key: 7, Start: time.Minute}
	right := history.CallID{Peer: 1, Key: 70, Start: 10 * time.Second}

	accounts, err := OpenAccounts(data, false)
	must(t, err)
	must(t, accounts.Keep(Account{CallID: before, Asks: []history.Ask{{Peer: 2, Outcome: "held"}}}))
	must(t, accounts.Keep(Account{CallID: right, Asks: []history.Ask{{Peer: 3, Outcome: "silent"}}}))
	_, err = accounts.WriteString(`{"peer":1,"key":7,"start":1000000000,"as`)
	must(t, err)
	must(t, accounts.Close())
	accounts, err = OpenAccounts(data, true)
	must(t, err)
	must(t, accounts.Keep(Account{CallID: after}))
	must(t, accounts.Close())

	for peer, text := range map[string]string{"2": "was asked\n", "3": "was not\n", "4": "signed\n"} {
		must(t, os.WriteFile(filepath.Join(otherData, peer+".log"), []byte(text), 0o600))
	}
	must(t, BundleLogs(otherData, otherOut))

	wrong := []history.Wrong{{Kind: "stale", Lookups: []history.CallID{before, after}, Peers: []history.PeerID{1, 4}}}
	if n, left, err := Pick(wrong, data, picked); n != 2 || left != 0 || err != nil {
		t.Fatalf("picked %d and left %d: %v", n, left, err)
	}
	text, err := Text(wrong, picked, otherOut)
	must(t, err)
	for part, want := range map[string]bool{
		"held": true, "60.000 s asked 0": true, "was asked": true, "signed": true, "spot check": true,
		"silent": false, "was not": false,
	} {
		if strings.Contains(text, part) != want {
			t.Errorf("that the trace has %q should be %v:\n%s", part, want, text)
		}
	}
}
