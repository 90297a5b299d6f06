// Package follow keeps a node in step with the lists of blocked owners that moderators publish behind pointers.
//
// A pointer's value is the SHA-256 of a file, or a short list itself. A version is in force from when it is on the
// node's disk until a later one is, whatever becomes of the pointer.
package follow

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
)

// FileName is that of the lists in a data folder.
const FileName = "followed.json"

const (
	// A pointer is looked up once in checkPeriod, and firstRetry after a check that is the first to fail. A watch would
	// be quicker as a rule, but has no bound on a node with many.
	checkPeriod, firstRetry = 30 * time.Second, 5 * time.Second
	// followWait is how long Follow waits for a list.
	followWait = 20 * time.Second
)

// A Name is that of a moderator's pointer.
type Name struct {
	Owner lanternway.PeerKey `json:"owner"`
	Label string             `json:"label"`
}

// ParseName reads PEERKEY/LABEL.
func ParseName(text string) (Name, error) {
	peer, label, _ := strings.Cut(text, "/")
	owner, err := lanternway.ParsePeerKey(peer)
	if err == nil {
		err = lanternway.CheckLabel(label)
	}
	if err != nil {
		return Name{}, fmt.Errorf("%w; a list is named PEERKEY/LABEL", err)
	}
	return Name{owner, norm.NFC.String(label)}, nil
}

func (n Name) String() string { return n.Owner.String() + "/" + n.Label }

// A List is one that is followed.
type List struct {
	Name
	// Seq and Value are those of the pointer whose list is in force, and Updated is since when. All are zero until one is.
	Seq     uint64               `json:"seq"`
	Value   string               `json:"value"`
	Updated time.Time            `json:"updated"`
	Owners  []lanternway.PeerKey `json:"owners"`
	// Checked is when it was last found to be the newest, and Err why the last check has failed, if it has.
	Checked time.Time `json:"-"`
	Err     error     `json:"-"`
}

// A Follower follows lists for one node. It is safe for concurrent use.
type Follower struct {
	path   string
	source source
	block  func([]lanternway.PeerKey)
	log    *slog.Logger
	tasks  sync.WaitGroup

	// mu is held while the file is written.
	mu     sync.Mutex
	lists  []*followed
	closed bool
}

// followed is a List with the goroutine that checks it.
type followed struct {
	List
	stop context.CancelFunc
	done <-chan struct{}
	// hurry takes a channel, which is closed after one more check.
	hurry chan chan struct{}
}

// Open puts the lists in a data folder in force, and keeps them up to date until Close.
func Open(node *lanternway.Node, dir string, log *slog.Logger) (*Follower, error) {
	scratch := filepath.Join(dir, "followed.part")
	_ = os.RemoveAll(scratch) // It has what a crash has left.
	return open(filepath.Join(dir, FileName), providers{node, scratch}, node.BlockListed, log)
}

func open(path string, from source, block func([]lanternway.PeerKey), log *slog.Logger) (*Follower, error) {
	var saved []List
	text, err := files.Read(path)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, &files.Error{Path: path, Err: err}
	}
	f := &Follower{path: path, source: from, block: block, log: log}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.enforce(saved)
	for _, l := range saved {
		f.start(l)
	}
	return f, nil
}

// Close stops the checks. The lists stay in force.
func (f *Follower) Close() {
	f.mu.Lock()
	f.closed = true
	for _, l := range f.lists {
		l.stop()
	}
	f.mu.Unlock()
	f.tasks.Wait()
}

// Lists returns those that are followed, the oldest first.
func (f *Follower) Lists() []List {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.all()
}

// Follow follows a list from now on, and waits a little for a check of it. That may fail, as the List then says.
func (f *Follower) Follow(ctx context.Context, name Name) (List, error) {
	l, err := f.add(name)
	if err != nil {
		return List{}, err
	}
	ctx, stop := context.WithTimeout(ctx, followWait)
	defer stop()
	checked := make(chan struct{})
	select {
	case l.hurry <- checked:
		select {
		case <-checked:
		case <-ctx.Done():
		}
	case <-l.done:
	case <-ctx.Done():
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return l.List, nil
}

// Unfollow ends the following of a list, if it is followed, and the blocks that only that list has.
func (f *Follower) Unfollow(name Name) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := f.index(name)
	if i < 0 {
		return nil
	}
	if err := f.save(slices.Delete(f.all(), i, i+1)); err != nil {
		return err
	}
	f.lists[i].stop()
	f.lists = slices.Delete(f.lists, i, i+1)
	return nil
}

func (f *Follower) add(name Name) (*followed, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := f.index(name); i >= 0 {
		return f.lists[i], nil
	}
	if len(f.lists) >= MaxLists {
		return nil, fmt.Errorf("%w: a node follows %d lists at most", lanternway.ErrInvalid, MaxLists)
	}
	if err := f.save(append(f.all(), List{Name: name})); err != nil {
		return nil, err
	}
	return f.start(List{Name: name}), nil
}

func (f *Follower) index(name Name) int {
	return slices.IndexFunc(f.lists, func(l *followed) bool { return l.Name == name })
}

func (f *Follower) all() (lists []List) {
	for _, l := range f.lists {
		lists = append(lists, l.List)
	}
	return lists
}

// save puts lists on disk, and then in force. If it fails, nothing has changed.
func (f *Follower) save(lists []List) error {
	if f.closed {
		return lanternway.ErrClosed
	}
	write := func(file *os.File) error { return json.NewEncoder(file).Encode(lists) }
	if err := files.Replace(f.path, 0o600, write); err != nil {
		return fmt.Errorf("%w: %w", lanternway.ErrDisk, err)
	}
	f.enforce(lists)
	return nil
}

func (f *Follower) enforce(lists []List) {
	var owners []lanternway.PeerKey
	for _, l := range lists {
		owners = append(owners, l.Owners...)
	}
	f.block(owners)
}

func (f *Follower) start(list List) *followed {
	ctx, stop := context.WithCancel(context.Background())
	l := &followed{List: list, stop: stop, done: ctx.Done(), hurry: make(chan chan struct{})}
	f.lists = append(f.lists, l)
	f.tasks.Go(func() { f.keep(ctx, l) })
	return l
}
