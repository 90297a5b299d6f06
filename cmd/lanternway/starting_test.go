package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func problem(kind string, status int) string {
	return fmt.Sprintf(`{"type": "urn:lanternway:problem:%s", "status": %d}`, kind, status)
}

// nodeSaying returns the URL of a server that gives each path its answer, with the status that a problem has in it.
func nodeSaying(t *testing.T, answer func(path string) string) string {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		text, status := answer(r.URL.Path), http.StatusOK
		if _, rest, isProblem := strings.Cut(text, `"status": `); isProblem {
			fmt.Sscanf(rest, "%d", &status)
		}
		w.WriteHeader(status)
		fmt.Fprint(w, text)
	}))
	t.Cleanup(node.Close)
	return node.URL
}

func TestCommandsWaitForANodeThatIsStarting(t *testing.T) {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, "film"), nil, 0o600)
	for _, c := range []struct {
		command func() *cobra.Command
		args    []string
		want    error
	}{
		{listCommand, nil, lanternway.ErrClosed},
		{inviteCommand, nil, lanternway.ErrClosed},
		{provideCommand, []string{"bafkqaaa"}, lanternway.ErrClosed},
		{pointerCommand, []string{"set", "news", "today"}, lanternway.ErrClosed},
		{shareCommand, []string{dir, "--once"}, lanternway.ErrClosed},
		{getCommand, []string{strings.Repeat("1", 64)}, lanternway.ErrClosed},
		{statusCommand, nil, api.ErrStarting},
	} {
		var calls atomic.Int32
		url := nodeSaying(t, func(string) string {
			if calls.Add(1) <= 5 {
				return problem("starting", 503)
			}
			return problem("stopping", 503) // That ends the command, and shows that it has come so far.
		})
		cmd := c.command()
		cmd.SilenceErrors, cmd.SilenceUsage = true, true
		cmd.SetArgs(append(c.args, "--api", url))
		if err := cmd.Execute(); !errors.Is(err, c.want) {
			t.Errorf("%s ends with %#v after %d calls", cmd.Name(), err, calls.Load())
		}
	}
}

func TestACommandKnocksOnlyAtFirstAndOnlyOnThisMachine(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var opens time.Time
		dial := func(context.Context, string, string) (net.Conn, error) {
			if time.Now().Before(opens) {
				return nil, errors.New("refused")
			}
			return nil, nil
		}
		connects := func(dial dialFunc, address string, after time.Duration) bool {
			opens = time.Now().Add(after)
			_, err := dial(t.Context(), "tcp", address)
			return err == nil
		}
		first := knocking(dial)
		if !connects(first, api.DefaultAddr, listenWait/2) {
			t.Error("it does not wait for a port that is about to open")
		}
		if connects(first, api.DefaultAddr, listenWait/2) {
			t.Error("it waits for a node that has gone away")
		}
		if connects(knocking(dial), api.DefaultAddr, 2*listenWait) {
			t.Error("it waits too long")
		}
		if connects(knocking(dial), "192.0.2.1:7400", listenWait/2) {
			t.Error("it waits for another machine")
		}
	})
}

func TestGetLooksAgainOnlyIfItsNodeMayBeTheFirstToJoin(t *testing.T) {
	t.Parallel()
	notFound, timedOut := problem("not-found", 404), problem("timed-out", 504)
	const found = `{"records": [{"expires": "2200-01-01T00:00:00Z"}], "settled": true}`
	const first, later, among = `"contacts": 1`, `"contacts": 1, "uptime_seconds": 60`, `"contacts": 9`
	for name, c := range map[string]struct {
		// minting is how many lookups the light client answers.
		minting int32
		status  string
		answers []string
		want    error
	}{
		"it has just joined a founder":     {0, first, []string{notFound, found}, nil},
		"it joined a founder a while ago":  {0, later, []string{notFound}, lanternway.ErrNotFound},
		"it has just joined many":          {0, among, []string{notFound}, lanternway.ErrNotFound},
		"it has started, and times out":    {0, later, []string{timedOut}, lanternway.ErrTimedOut},
		"it mints, and the key is absent":  {9, first, []string{notFound}, lanternway.ErrNotFound},
		"it mints, and times out once":     {9, first, []string{timedOut, found}, nil},
		"it mints beside a lone founder":   {2, first, []string{timedOut, timedOut, timedOut, notFound, found}, nil},
		"it mints, and never finds a peer": {1, later, []string{timedOut, timedOut}, lanternway.ErrTimedOut},
	} {
		var lookups atomic.Int32
		url := nodeSaying(t, func(path string) string {
			switch isMinting := lookups.Load() < c.minting; {
			case path == "/v1/status" && isMinting:
				t.Errorf("if %s, it waits for the status", name)
				return problem("stopping", 503)
			case path == "/v1/whereabouts" && isMinting:
				return "{}"
			case path == "/v1/whereabouts", path == "/v1/status":
				return fmt.Sprintf(`{"peer": "%064d", %s}`, 1, c.status)
			}
			if n := int(lookups.Add(1)); n <= len(c.answers) {
				return c.answers[n-1]
			}
			return problem("stopping", 503)
		})
		g := &getter{client: &client{Client: api.NewClient(url)}}
		g.awaitStart()
		err := g.prepare(t.Context(), false)
		if err == nil {
			err = g.lookUp(t.Context(), func() error {
				_, err := g.Find(t.Context(), itemsOf("bafkqaaa")[0].key, api.Query{})
				return err
			})
		}
		if !errors.Is(err, c.want) || int(lookups.Load()) != len(c.answers) {
			t.Errorf("if %s, it ends with %#v after %d lookups", name, err, lookups.Load())
		}
	}
}
