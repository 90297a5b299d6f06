package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func TestKnownKeysDoNotWaitForASlowFile(t *testing.T) {
	var handed atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var batch api.Batch
		if json.NewDecoder(r.Body).Decode(&batch); r.URL.Path == "/v1/batch" {
			handed.Add(int32(len(batch.Keys)))
		}
		var progress api.Progress
		for _, key := range batch.Keys {
			progress.Publications = append(progress.Publications, api.Publication{Key: key, Saved: true})
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(progress)
	}))
	defer node.Close()
	slow := filepath.Join(t.TempDir(), "slow")
	if err := syscall.Mkfifo(slow, 0o600); err != nil {
		t.Fatal(err)
	}
	args := []string{slow}
	for i := range shortList {
		args = append(args, fmt.Sprintf("%040d", i))
	}
	ended := make(chan error)
	go func() { ended <- (&client{Client: api.NewClient(node.URL)}).publishAll(t.Context(), args, api.Batch{}) }()
	if !eventually(func() bool { return handed.Load() == shortList }) {
		t.Errorf("the node has %d keys while one file is being read", handed.Load())
	}
	os.WriteFile(slow, nil, 0o600)
	if err := <-ended; err != nil || handed.Load() != shortList+1 {
		t.Errorf("the node has %d keys in the end: %v", handed.Load(), err)
	}
}

func TestAShortListIsLeftToANodeThatIsCutOff(t *testing.T) {
	var calls [2]atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "application/json"); r.Method == http.MethodDelete {
			calls[0].Add(1)
			json.NewEncoder(w).Encode(api.ProblemOf(errors.Join(lanternway.ErrNotSaved, lanternway.ErrNoPeers)))
		} else {
			calls[1].Add(1)
			json.NewEncoder(w).Encode(api.Progress{Publications: []api.Publication{}})
		}
	}))
	defer node.Close()
	var args []string
	for i := range 3 * atOnce {
		args = append(args, fmt.Sprintf("%040d", i))
	}
	err := (&client{Client: api.NewClient(node.URL)}).publishAll(t.Context(), args, api.Batch{Withdraw: true})
	if waited, left := calls[0].Load(), calls[1].Load(); exitCode(err) != exitFailed || waited > atOnce || waited+left != 3*atOnce {
		t.Errorf("it waited for %d and left %d to the node: %v", waited, left, err)
	}
}

func TestAFolderMayBeALinkAndHaveAnyName(t *testing.T) {
	dir := t.TempDir()
	os.MkdirAll(filepath.Join(dir, "music", "Bj\xf6rk"), 0o700)
	os.WriteFile(filepath.Join(dir, "music", "Bj\xf6rk", "song"), nil, 0o600)
	os.Symlink("music", filepath.Join(dir, ".link"))
	for _, folder := range []string{"music", ".link"} {
		if got := itemsInFolder(filepath.Join(dir, folder)); len(got) != 1 || got[0].hashed().err != nil || got[0].name != folder+"/Bj\xf6rk/song" {
			t.Errorf("%s has %+v", folder, got)
		}
	}
}
