package share

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// A fakeNode saves at once whatever it publishes.
type fakeNode struct {
	sync.Mutex
	files    map[lanternway.Key]api.SharedFile
	first    []lanternway.Key
	pointer  string
	standing egress.Standing
	// former has the files of another folder.
	former []api.SharedFile
	// leaving has the withdrawals that are not saved.
	leaving []api.Publication
	// declined is a key that too many folders have.
	declined lanternway.Key
	// withdrawsPointer is called when the node is asked to.
	withdrawsPointer func()
}

func (n *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.Lock()
	defer n.Unlock()
	var body struct {
		api.ShareChange
		Keys  api.Keys
		Value string
	}
	json.NewDecoder(r.Body).Decode(&body)
	var reply any
	switch r.Method + " " + r.URL.Path {
	case "POST /v1/shares/id":
		if slices.ContainsFunc(body.Files, func(f api.SharedFile) bool { return f.Key == n.declined }) {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusBadRequest)
			json.NewEncoder(w).Encode(api.ProblemOf(lanternway.ErrInvalid))
			return
		}
		for _, f := range body.Files {
			n.files[f.Key] = f
		}
		if body.First != (lanternway.Key{}) {
			n.first = append(n.first, body.First)
		}
		for _, key := range body.Remove {
			delete(n.files, key)
		}
		reply = api.Shared{TTLSeconds: 86400, Program: &egress.Program{Standing: n.standing}}
	case "GET /v1/shares/id":
		var listing api.SharedFiles
		for _, f := range n.files {
			listing.Files = append(listing.Files, f)
		}
		reply = listing
	case "GET /v1/shares/former":
		reply = api.SharedFiles{Files: append([]api.SharedFile{}, n.former...)}
	case "POST /v1/shares/former":
		n.former = slices.DeleteFunc(n.former, func(f api.SharedFile) bool { return slices.Contains(body.Remove, f.Key) })
		reply = api.Shared{}
	case "PUT /v1/pointers/films":
		n.pointer = body.Value
		reply = map[string]string{"signed": "AQ=="}
	case "GET /v1/pointers":
		own := api.Pointers{Pointers: []api.OwnPointer{}}
		if n.pointer != "" {
			own.Pointers = append(own.Pointers, api.OwnPointer{Label: "films", Value: n.pointer})
		}
		reply = own
	case "DELETE /v1/pointers/films":
		n.withdrawsPointer()
		reply = map[string]string{"signed": "AQ=="}
	case "GET /v1/status":
		reply = api.Status{Peer: lanternway.PeerKey{1}, Role: "serving"}
	case "GET /v1/pointers/" + lanternway.PeerKey{1}.String() + "/films":
		reply = api.ProblemOf(lanternway.ErrTimedOut)
	case "GET /v1/withdrawing":
		reply = api.Published{Publications: append([]api.Publication{}, n.leaving...), Total: len(n.leaving)}
	default:
		progress := api.Progress{Publications: []api.Publication{}}
		for _, p := range n.leaving {
			if slices.Contains(body.Keys, p.Key) {
				progress.Publications = append(progress.Publications, p)
			}
		}
		for _, key := range body.Keys {
			if _, has := n.files[key]; has && n.standing == egress.Published {
				progress.Publications = append(progress.Publications, api.Publication{Key: key, Saved: true})
			}
		}
		reply = progress
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(reply)
}

func (n *fakeNode) with(f func()) {
	n.Lock()
	defer n.Unlock()
	f()
}

// newShare returns one of a folder with a file and any others, and with a catalogue unless label is empty.
func newShare(t *testing.T, label string, others ...string) (*Share, *fakeNode) {
	t.Parallel()
	node := &fakeNode{files: map[lanternway.Key]api.SharedFile{}, standing: egress.Published}
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	dir, own, warn := t.TempDir(), t.TempDir(), func(err error) { t.Log(err) }
	for _, name := range append(others, "file") {
		os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600)
	}
	f, err := folder.Open(folder.Config{Path: dir, Index: filepath.Join(own, "index"), Warn: warn})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	until(t, "the files are hashed", func() bool { return len(f.Sums()) == 1+len(others) && !f.Progress().Busy() })
	base, _ := ParseBase("https://example.org/")
	cfg := Config{Node: api.NewClient(server.URL), Folder: f, ID: "id", Place: base, Warn: warn}
	cfg.Catalog, err = OpenCatalog(t.Context(), cfg, label, own)
	if err != nil {
		t.Fatal(err)
	}
	return New(cfg), node
}

func until(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > listPeriod/2 {
			t.Fatal("it is still not so that", what)
		}
	}
}

func isInStep(t *testing.T, s *Share) bool {
	t.Helper()
	inStep, err := s.Step(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return inStep
}

func TestANodeOnAnEmptyDiskIsGivenThePointerAgain(t *testing.T) {
	s, node := newShare(t, "films")
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	var before string
	node.with(func() {
		before, node.pointer = node.pointer, ""
		clear(node.files)
	})
	s.Relist()
	until(t, "all is in step again", func() bool { return isInStep(t, s) })
	node.with(func() {
		if before == "" || node.pointer != before || len(node.files) != 2 {
			t.Errorf("it has %d files and the pointer %q, want 2 and %q", len(node.files), node.pointer, before)
		}
	})
}

func TestOnlyTheCatalogueIsToGoFirst(t *testing.T) {
	s, node := newShare(t, "films", "another")
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	node.with(func() {
		if len(node.first) != 1 || node.first[0].String() != node.pointer {
			t.Errorf("%v are to go first, and the catalogue is %s", node.first, node.pointer)
		}
	})
}

func TestAFileThatTheNodeHasLostIsNotSaved(t *testing.T) {
	s, node := newShare(t, "")
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	node.with(func() { clear(node.files) })
	if left, err := s.Unsaved(t.Context()); err != nil || left.Keys != 1 {
		t.Errorf("%+v is left: %v", left, err)
	}
}

func TestAShareIsNotInStepUntilTheRuleForVPNsHasAVerdict(t *testing.T) {
	s, node := newShare(t, "")
	node.with(func() { node.standing = egress.Checking })
	if isInStep(t, s) {
		t.Error("it is in step, and nothing is published")
	}
	node.with(func() { node.standing = egress.Published })
	until(t, "it learns of the verdict before its next listing", func() bool { return isInStep(t, s) })
}

func TestACatalogueDoesNotListAFileThatIsLeftOut(t *testing.T) {
	s, _ := newShare(t, "films", strings.Repeat("long", 62))
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	list, _ := os.ReadFile(filepath.Join(s.Folder.Path, s.Catalog.name()))
	if s.Totals().Refused != 1 || !strings.HasSuffix(string(list), "  file\n") || strings.Contains(string(list), "long") {
		t.Errorf("with %+v the catalogue is %q", s.Totals(), list)
	}
}

func TestAFileThatIsDeletedWhileTheNodeLosesItsStoreIsWithdrawn(t *testing.T) {
	s, node := newShare(t, "", "deleted")
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	node.with(func() { clear(node.files) })
	os.Remove(filepath.Join(s.Folder.Path, "deleted"))
	f, err := folder.Open(folder.Config{Path: s.Folder.Path, Index: filepath.Join(t.TempDir(), "index"), Warn: s.Warn})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	s.Folder = f // This one has scanned since.
	s.Relist()
	until(t, "the node is told of both files", func() bool { return isInStep(t, s) && s.Totals().Removed == 1 })
	if got := s.Totals().Published; got != 1 {
		t.Errorf("%d are published", got)
	}
}

func TestAFileThatIsTouchedStaysPublished(t *testing.T) {
	s, _ := newShare(t, "")
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	if err := os.Chtimes(filepath.Join(s.Folder.Path, "file"), time.Time{}, time.Now()); err != nil {
		t.Fatal(err)
	}
	f, err := folder.Open(s.Folder.Config)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	s.Folder = f // This one has scanned since.
	s.Relist()
	until(t, "it is read again", func() bool { return isInStep(t, s) && len(f.Sums()) == 1 })
	if got := s.Totals().Removed; got > 0 {
		t.Errorf("it has been withdrawn %d times", got)
	}
}

func TestTheCatalogueOfAnEarlierRunIsWithdrawn(t *testing.T) {
	earlier := (&Catalog{label: "films"}).name()
	s, node := newShare(t, "films", earlier)
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	node.with(func() {
		if _, has := node.files[keyOf(sha256.Sum256([]byte(earlier)))]; has || len(node.files) != 2 {
			t.Errorf("the node has %v", node.files)
		}
	})
}

func TestAWithdrawalOfAnEarlierRunIsNotSavedUntilTheNodeSaysSo(t *testing.T) {
	s, node := newShare(t, "")
	node.with(func() {
		node.leaving = []api.Publication{
			{Key: keyOf(folder.Sum{1}), Name: filepath.Base(s.Folder.Path) + "/deleted", Withdrawn: true},
			{Key: keyOf(folder.Sum{2}), Name: "another folder/deleted", Withdrawn: true},
		}
	})
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	for _, want := range []int{1, 0} {
		if left, err := s.Unsaved(t.Context()); err != nil || left.Keys != want {
			t.Errorf("%+v is left, want %d: %v", left, want, err)
		}
		node.with(func() { node.leaving = node.leaving[1:] })
	}
}

func TestAStopWithdrawsAllFilesThoughThePointerTakesAllTheTime(t *testing.T) {
	s, node := newShare(t, "films")
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	ctx, timeIsUp := context.WithCancel(t.Context())
	defer timeIsUp()
	node.with(func() {
		node.withdrawsPointer = timeIsUp
		node.files[keyOf(folder.Sum{1})] = api.SharedFile{Key: keyOf(folder.Sum{1})} // The answer to that call was lost.
	})
	err := s.WithdrawAll(ctx)
	node.with(func() {
		if err != nil || len(node.files) > 0 || ctx.Err() == nil {
			t.Errorf("%d files are left, and the pointer's call has ended with %v: %v", len(node.files), ctx.Err(), err)
		}
	})
}

func TestAStopWithdrawsTheFolderThatTheLinkHadLedTo(t *testing.T) {
	s, node := newShare(t, "")
	node.with(func() { node.former = []api.SharedFile{{Key: keyOf(folder.Sum{1})}} })
	all := t.TempDir()
	for _, id := range []string{"former", s.ID} {
		own := filepath.Join(all, "peer-"+id)
		err := os.Mkdir(own, 0o700)
		if err == nil {
			s.Alias, err = NoteAlias(own, "/srv/current", "")
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	err := s.WithdrawAll(t.Context())
	node.with(func() {
		if err != nil || len(node.former) > 0 {
			t.Errorf("%d of its files are left: %v", len(node.former), err)
		}
	})
}

func TestAStopBeforeTheFirstListingLeavesALibrary(t *testing.T) {
	s, node := newShare(t, "")
	node.with(func() {
		for i := range lease.LibraryKeys + 1 {
			key := keyOf(folder.Sum{byte(i), byte(i >> 8)})
			node.files[key] = api.SharedFile{Key: key}
		}
	})
	if err := s.WithdrawAll(t.Context()); !errors.Is(err, ErrLibrary) || s.Totals().Removed > 0 {
		t.Errorf("it has withdrawn %d: %v", s.Totals().Removed, err)
	}
}

func TestAFileThatTheNodeDeclinesCostsNoOther(t *testing.T) {
	s, node := newShare(t, "", "common", "a", "b", "c")
	node.with(func() {
		node.declined = keyOf(sha256.Sum256([]byte("common")))
		node.files[keyOf(folder.Sum{1})] = api.SharedFile{Key: keyOf(folder.Sum{1})}
	})
	for _, want := range []Totals{{Published: 4, Added: 4, Removed: 1, Refused: 1}, {Published: 5, Added: 5, Removed: 1}} {
		until(t, "all is in step", func() bool { return isInStep(t, s) })
		if got := s.Totals(); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
		node.with(func() { node.declined = lanternway.Key{} })
		s.Relist()
	}
}

func TestAFilesURLHasItsNameHoweverLongThatIs(t *testing.T) {
	base, _ := ParseBase("https://example.org/my films/")
	for _, name := range []string{"a b+c", strings.Repeat("ж", 60) + " b+c 50%"} {
		addresses, err := base.addressesOf(folder.Sum{}, name)
		if err != nil {
			t.Fatal(err)
		}
		asRead, _ := lanternway.ParseAddress(addresses[0])
		if u, err := url.Parse(lanternway.URLOf(asRead)); err != nil || u.Path != "/my films/"+name {
			t.Errorf("%q is at %s: %v", name, lanternway.URLOf(asRead), err)
		}
	}
}

func TestAPointerThatTheNodeNoLongerHasIsSetAgain(t *testing.T) {
	s, node := newShare(t, "films")
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	node.with(func() { node.pointer = "" })
	s.Relist()
	until(t, "all is in step again", func() bool { return isInStep(t, s) })
	node.with(func() {
		if sum, _ := s.Catalog.present(); node.pointer != sum.String() {
			t.Errorf("the pointer is %q", node.pointer)
		}
	})
}

func TestACatalogueThatIsDeletedBeforeItIsReadIsWrittenAgain(t *testing.T) {
	s, _ := newShare(t, "films")
	isInStep(t, s)
	path := filepath.Join(s.Folder.Path, s.Catalog.name())
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	s.Folder.Reread()
	until(t, "it is there again", func() bool {
		isInStep(t, s)
		_, err := os.Stat(path)
		return err == nil
	})
}

func TestAFolderThatEndsWhileLookupsFailLeavesAnotherFoldersPointer(t *testing.T) {
	s, node := newShare(t, "films")
	until(t, "all is in step", func() bool { return isInStep(t, s) })
	node.with(func() { node.withdrawsPointer = func() { t.Error("the pointer is withdrawn") } })
	earlier := Ended{Key: lanternway.KeyFromSHA256([32]byte{1}), Name: "old/" + s.Catalog.name()}
	if err := earlier.unpoint(t.Context(), s.Node); err != nil {
		t.Fatal(err)
	}
}
