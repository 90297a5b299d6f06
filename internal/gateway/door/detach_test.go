package door

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/timer"
)

func serverWithDoor(t *testing.T, h http.HandlerFunc) *httptest.Server {
	s := httptest.NewUnstartedServer(h)
	s.Config.ConnContext, s.Config.ConnState = Accepted, Count
	s.Start()
	t.Cleanup(s.Close)
	return s
}

func TestADetachedStreamIsCountedAndEndsWhenItsCallerLeaves(t *testing.T) {
	ended, counted := make(chan struct{}), make(chan int, 1)
	s := serverWithDoor(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		Detach(w, r, func(w http.ResponseWriter, r *http.Request) {
			crowd.Lock()
			counted <- crowd.all
			crowd.Unlock()
			io.WriteString(w, "first\n")
			if _, ok := w.(*detached); !ok || http.NewResponseController(w).Flush() != nil {
				t.Error("it is not detached, or cannot flush")
			}
			<-r.Context().Done()
		}, func() { close(ended) })
	})
	response, err := s.Client().Get(s.URL)
	if err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(response.Body).ReadString('\n')
	if n := <-counted; line != "first\n" || response.Header.Get("Cache-Control") != "no-store" || n < 1 {
		t.Errorf("it got %q with %v, among %d connections", line, response.Header, n)
	}
	response.Body.Close()
	<-ended
}

func TestARefusalThatHasWaitedItsTurnIsWhole(t *testing.T) {
	s := serverWithDoor(t, func(w http.ResponseWriter, r *http.Request) {
		// It comes behind many others.
		refusals.Lock()
		refusals.Bucket = timer.Bucket{}
		refusals.Spend(time.Now(), refusalBurst+500*time.Millisecond)
		refusals.Unlock()
		Refuse(w, r, func(w http.ResponseWriter) {
			w.WriteHeader(http.StatusServiceUnavailable)
			io.WriteString(w, "busy")
		})
	})
	began := time.Now()
	response, err := s.Client().Get(s.URL)
	if err != nil {
		t.Fatal(err)
	}
	body, err := io.ReadAll(response.Body)
	if took := time.Since(began); err != nil || string(body) != "busy" || response.StatusCode != http.StatusServiceUnavailable || took < 500*time.Millisecond {
		t.Errorf("it got %d and %q after %v (%v)", response.StatusCode, body, took, err)
	}
}
