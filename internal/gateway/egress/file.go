package egress

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
)

// FileName is that of a Rule's file in the data folder.
const FileName = "programs.json"

// diskWait is how long a caller waits for a write.
const diskWait = 5 * time.Second

// A state is what a Rule remembers through a restart.
type state struct {
	// Sources are by their IDs.
	Sources map[string]source `json:"sources"`
	// Latest has the ID of each IPFS peer's last source.
	Latest map[string]string `json:"latest"`
	// Peers has each one's last provide.
	Peers map[string]lastCall `json:"peers"`
	// Pasts are by the IDs of sources.
	Pasts         map[string]past `json:"pasts"`
	Sightings     []sighting      `json:"sightings,omitempty"`
	Confirmations []confirmation  `json:"confirmations,omitempty"`
	// Hiding is only read. An earlier format had it in place of Sightings.
	Hiding map[string]bool `json:"hiding,omitempty"`
}

func readState(path string) (state, error) {
	s := state{
		Sources: map[string]source{}, Latest: map[string]string{}, Peers: map[string]lastCall{}, Pasts: map[string]past{},
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	s.Pasts = nil // An earlier format is known by lacking them.
	if err := json.Unmarshal(text, &s); err != nil {
		return s, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if s.Pasts == nil {
		s.migrate()
	}
	if !s.isWhole() {
		return s, fmt.Errorf("%s is damaged: a part of it is empty", path)
	}
	return s, nil
}

// migrate takes over what an earlier format had. There, a confirmation held for every peer ID, and also answered for
// having been in a VPN. All who published names went by one peer ID.
func (s *state) migrate() {
	const anyPublisher = "ipns"
	for _, program := range slices.Sorted(maps.Keys(s.Hiding)) {
		s.Sightings = append(s.Sightings, sighting{Program: program, Cover: inVPN})
	}
	for _, c := range s.Confirmations {
		if s.Hiding[c.Program] && c.Doubt.isAboutRoutes() {
			c.Doubt = doubt{Kind: leftVPN}
			s.Confirmations = append(s.Confirmations, c)
		}
	}
	s.Pasts = map[string]past{}
	for id, source := range s.Sources {
		s.Pasts[id] = past{Plain: !s.Hiding[source.Program]}
		if source.Peer == anyPublisher {
			source.Peer = ""
			s.Sources[id] = source
		}
	}
	for _, c := range s.Confirmations {
		for _, source := range s.Sources {
			if source.Program == c.Program && source.Peer != "" {
				c.Peer = source.Peer
				s.Confirmations = append(s.Confirmations, c)
			}
		}
	}
	delete(s.Latest, anyPublisher)
	s.Hiding = nil
}

func (s *state) isWhole() bool {
	for _, source := range s.Sources {
		for _, group := range source.Bound {
			if len(group) == 0 {
				return false
			}
		}
	}
	return s.Sources != nil && s.Latest != nil && s.Peers != nil
}

// A file writes a state in the background, so that a stalled disk never keeps a Rule from suspending leases.
type file struct {
	path string

	mu sync.Mutex
	// unwritten is the text that has yet to reach the disk, if any.
	unwritten []byte
	// writing is closed when the writer stops, and is nil while there is none. failure is why it last did.
	writing chan struct{}
	failure error
}

func (f *file) save(s state) {
	f.mu.Lock()
	f.unwritten, _ = json.MarshalIndent(s, "", "\t") // Plain data cannot fail.
	f.mu.Unlock()
	f.retry()
}

// retry starts the writer if there is anything for it to do.
func (f *file) retry() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unwritten != nil && f.writing == nil {
		f.writing = make(chan struct{})
		go f.write()
	}
}

func (f *file) write() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.failure = nil; f.unwritten != nil && f.failure == nil; {
		text := f.unwritten
		f.unwritten = nil
		f.mu.Unlock()
		err := files.Replace(f.path, 0o600, func(out *os.File) error {
			_, err := out.Write(text)
			return err
		})
		f.mu.Lock()
		if err != nil {
			f.failure = fmt.Errorf("%w: %w", lanternway.ErrDisk, err)
		}
		if err != nil && f.unwritten == nil {
			f.unwritten = text
		}
	}
	close(f.writing)
	f.writing = nil
}

// wait returns once all that has been saved is on disk, or why it is not.
func (f *file) wait(ctx context.Context) error {
	f.mu.Lock()
	writing := f.writing
	f.mu.Unlock()
	if writing != nil {
		select {
		case <-writing:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(diskWait):
			return fmt.Errorf("%w: %s has not been written in %v", lanternway.ErrDisk, FileName, diskWait)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.failure
}
