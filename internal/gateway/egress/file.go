package egress

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/origin"
)

const (
	// FileName is that of a Rule's file in the data folder.
	FileName = "programs.json"
	// format is that of the file. Earlier ones have no number.
	format = 2
	// diskWait is how long a caller waits for a write.
	diskWait = 5 * time.Second
)

// A state is what a Rule remembers through a restart.
type state struct {
	Format int `json:"format"`
	// HadTunnel says that the machine has shown a tunnel or a routing policy. Carriers has the names of the first two
	// that could have carried a program's traffic.
	HadTunnel bool     `json:"had_tunnel,omitempty"`
	Carriers  []string `json:"carriers,omitempty"`
	origin.Known
	Confirmations []confirmation `json:"confirmations,omitempty"`
}

// load reads the state, and accounts for the leases that it does not know.
func (r *Rule) load(path string) error {
	s := &r.state
	*s = state{Known: origin.None()}
	var old earlierState
	text, err := files.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		s.Format = format
		text, _ = json.Marshal(s)
		r.file.Assume(text) // A machine without programs or tunnels needs no file.
	} else if err != nil {
		return err
	} else if err := cmp.Or(json.Unmarshal(text, s), json.Unmarshal(text, &old)); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	} else if !s.IsWhole() || s.Format > format {
		return fmt.Errorf("%s is damaged, or from a later release", path)
	}
	v, _ := look(r.system, r.node, r.device) // What cannot be read makes the confirmations below end sooner.
	if s.Format < format {
		s.migrate(old, v)
	}
	for id := range r.leases.Sources() {
		if _, known := s.Sources[id]; !known && !s.adoptEarlier(id, v) {
			r.leases.Suspend(id) // Its program's next call brings a source.
		}
	}
	return nil
}

// save does not wait, so that a stalled disk never keeps a Rule from suspending leases.
func (r *Rule) save() {
	text, _ := json.Marshal(r.state) // Plain data cannot fail.
	r.file.Put(text)
}

// saved returns once the state is on disk, or why it is not.
func (r *Rule) saved(ctx context.Context) error {
	if err := r.file.Wait(ctx, diskWait); err != nil {
		return fmt.Errorf("%w: %w", lanternway.ErrDisk, err)
	}
	return nil
}
