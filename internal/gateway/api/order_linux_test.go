package api

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
)

type withdrawals struct {
	Publisher
	made chan bool
}

func (w withdrawals) Withdraw(context.Context, lanternway.Key) (lanternway.Saved, error) {
	w.made <- true
	return lanternway.Saved{}, lanternway.ErrBusy
}

func TestACallThatWasGivenUpWhileItWaitedIsNotMade(t *testing.T) {
	s, err := Listen("127.0.0.1:0", "", slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	key, _ := lanternway.KeyOf(strings.NewReader(""))
	conn, err := net.Dial("tcp", s.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	// Until a body has been read, the request's context does not tell that its caller has gone.
	fmt.Fprintf(conn, "DELETE /v1/providers/%v HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}", key)
	conn.Close()
	publisher, handled := withdrawals{made: make(chan bool, 1)}, make(chan bool)
	s.Open(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		RoutesThrough(nil, publisher).ServeHTTP(w, r)
		close(handled)
	}))
	if <-handled; len(publisher.made) > 0 {
		t.Error("the key has been withdrawn")
	}
}
