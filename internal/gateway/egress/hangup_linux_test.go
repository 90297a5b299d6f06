package egress

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/origin"
)

// callerThatLeaves returns one that was there when its call was read, and has hung up since.
func callerThatLeaves(t *testing.T) door.Caller {
	callers := make(chan door.Caller)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { callers <- door.CallerOf(r) }))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Write([]byte("GET / HTTP/1.1\r\nHost: node\r\n\r\n")); err != nil {
		t.Fatal(err)
	}
	return <-callers
}

func TestAnIPFSProgramThatHasHungUpIsNotJudgedByAnothersSockets(t *testing.T) {
	caller := callerThatLeaves(t)
	if caller.Socket == nil {
		t.Skip("the system does not say whose a connection is")
	}
	for _, call := range []Call{{Caller: caller, Name: "name"}, {Caller: caller, Peer: "peer"}} {
		plainStory(t, func(m *machine) {
			closed := door.Socket{At: netip.MustParseAddrPort("192.168.1.3:4001")}
			m.listening = []origin.Socket{{Socket: closed, IsCallers: true}}
			if _, err := m.Admit(m.t.Context(), call); !errors.Is(err, door.ErrGone) {
				t.Errorf("the call for %s%s is judged: %v", call.Name, call.Peer, err)
			}
		})
	}
}
