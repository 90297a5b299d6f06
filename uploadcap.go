package lanternway

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lanternway/internal/files"
)

// A capSetting is a node's upload cap, which may have been changed since it was configured.
type capSetting struct {
	path       string
	configured int

	changing sync.Mutex
	// bytes is the cap that applies, or 0.
	bytes atomic.Int64
}

// storedCap is the file's form of it. Both fields are as Config.UploadCap.
type storedCap struct {
	Bytes     int `json:"bytes"`
	InPlaceOf int `json:"in_place_of"`
}

// readCap goes by whichever has changed last, the file or the Config.
func readCap(cfg Config, network *Network) (*capSetting, error) {
	s := &capSetting{path: filepath.Join(cfg.Dir, files.CapName), configured: cfg.UploadCap}
	var stored storedCap
	text, err := files.Read(s.path)
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	if err == nil {
		err = Config{UploadCap: stored.Bytes}.checkHome()
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, &FileError{Path: s.path, Err: fmt.Errorf("%w; mend or remove the file", err)}
	case stored.InPlaceOf == cfg.UploadCap:
		cfg.UploadCap = stored.Bytes
	default:
		_ = files.Remove(s.path) // It is passed over all the same.
	}
	s.bytes.Store(int64(cfg.uploadCap(network)))
	return s, nil
}

func (s *capSetting) get() int { return int(s.bytes.Load()) }

// SetUploadCap changes the cap at once. It takes the same values as [Config.UploadCap], and lasts across restarts,
// until the node is started with another Config.UploadCap than it has now.
func (n *Node) SetUploadCap(bytes int) error {
	cfg, s := Config{UploadCap: bytes}, n.uploadCap
	if err := cfg.checkHome(); err != nil {
		return invalid(err)
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	if n.closed.Load() {
		return ErrClosed
	}
	write := func(f *os.File) error { return json.NewEncoder(f).Encode(storedCap{bytes, s.configured}) }
	if err := files.Replace(s.path, 0o600, write); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	s.bytes.Store(int64(cfg.uploadCap(&n.network)))
	n.driver.SetUploadCap(s.get())
	return nil
}
