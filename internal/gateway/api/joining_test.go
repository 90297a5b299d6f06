package api

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
)

func TestAnInvitationNamesOnlyPeersThatAreUp(t *testing.T) {
	testnet, clients := startNetwork(t, 10)
	eventually(t, "lookups work", func() bool { return testnet.Nodes[9].CheckLookups(t.Context()) == nil })
	checkDocument(t, "Health", ask(t, clients[9], "GET /healthz", "").is(t, 200).body)
	// The founder is among those that go, so a newcomer depends on the link's peers.
	var up []string
	for i, n := range testnet.Nodes {
		if i < 5 {
			n.Close()
		} else {
			up = append(up, n.Contact().String())
		}
	}
	body := ask(t, clients[9], "GET /v1/invitation", "").is(t, 200).body
	checkDocument(t, "Invitation", body)
	invitation := decode[Invitation](t, body)
	if len(invitation.Peers) < 2 || invitation.Peers[0] != up[4] || slices.ContainsFunc(invitation.Peers, func(p string) bool { return !slices.Contains(up, p) }) {
		t.Fatalf("it names %v, and these are up: %v", invitation.Peers, up)
	}

	network, err := lanternway.LoadNetwork(invitation.Link)
	if err != nil {
		t.Fatal(err)
	}
	newcomer, err := lanternway.Start(t.Context(), lanternway.Config{Dir: t.TempDir(), Network: network, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer newcomer.Close()
	eventually(t, "the newcomer has joined", func() bool { return newcomer.Status().Role != lanternway.Joining })
}

func TestHealthNeedsNoToken(t *testing.T) {
	network := lanternway.NewDevnet()
	network.Bootstrap = []lanternway.Contact{{Key: lanternway.PeerKey{9}, Host: "127.0.0.1", Port: 9}}
	node, err := lanternway.Start(t.Context(), lanternway.Config{Dir: t.TempDir(), Network: network, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	s := &Server{open: make(chan struct{})}
	expect := func(path, problem string) {
		t.Helper()
		w := httptest.NewRecorder()
		if s.serve(w, httptest.NewRequest(http.MethodGet, path, nil)); decode[Problem](t, w.Body.String()).Type != typePrefix+problem {
			t.Errorf("another machine gets %s, want %s", w.Body, problem)
		}
	}
	expect("/healthz", "forbidden")
	s.guard.Token = "a secret"
	expect("/healthz", "starting")
	s.Open(Routes(node))
	expect("/healthz", "unhealthy")
	expect("/v1/invitation", "token")
}

func TestAnEarlyUpgraderIsToldToKeepItsFolder(t *testing.T) {
	var p patient
	p.Objections = lanternway.Objections{Asked: 3, Older: 3}
	if fix := objections(p).Fix; !strings.Contains(fix, "backup") || !strings.Contains(fix, "Do not delete") {
		t.Errorf("the advice is %q", fix)
	}
}
