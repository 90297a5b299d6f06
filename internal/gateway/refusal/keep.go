package refusal

import (
	"encoding/json"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/files"
)

// FileName is what the file is called in a data folder.
const FileName = "refusals.json"

// savePeriod is how many of the latest refusals a crash can take with it.
const savePeriod = 5 * time.Second

// A saved is the keys that one gateway has refused for one reason.
type saved struct {
	Gateway string `json:"gateway"`
	Reason  string `json:"reason"`
	Last    string `json:"last"`
	// Until is when the last of them is over.
	Until time.Time `json:"until"`
	// Keys has their hashes.
	Keys []uint64 `json:"keys"`
}

// Keep fills logs from the file at path, and keeps that up to date until stop is called. Kubo asks again only
// after a day, and a node that has restarted would say for that long that all is well.
//
// The file only feeds a warning. So one that cannot be read counts as empty, and a write that fails is tried again.
func Keep(path string, logs ...*Log) (stop func()) {
	var all []saved
	if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &all) == nil {
		for _, l := range logs {
			l.restore(all)
		}
	}
	stopped := make(chan struct{})
	var keeper sync.WaitGroup
	keeper.Go(func() {
		for running, behind := true, false; running; {
			select {
			case <-stopped:
				running = false
			case <-time.After(savePeriod):
			}
			if behind || slices.ContainsFunc(logs, (*Log).hasChanged) {
				behind = write(path, logs) != nil
			}
		}
	})
	return func() {
		close(stopped)
		keeper.Wait()
	}
}

func write(path string, logs []*Log) error {
	all := []saved{}
	for _, l := range logs {
		all = append(all, l.save()...)
	}
	return files.Replace(path, 0o600, func(f *os.File) error { return json.NewEncoder(f).Encode(all) })
}

func (l *Log) hasChanged() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.changed
}

func (l *Log) save() []saved {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.began)
	l.changed, l.savedAt = false, now
	all := make([]saved, len(reasons))
	for hash, r := range l.standing {
		s := &all[r.reason]
		s.Gateway, s.Reason, s.Last = l.gateway, reasons[r.reason].Code, l.history[r.reason].last
		s.Keys = append(s.Keys, hash)
		if until := time.Now().Add(r.until - now); until.After(s.Until) {
			s.Until = until
		}
	}
	return slices.DeleteFunc(all, func(s saved) bool { return len(s.Keys) == 0 })
}

func (l *Log) restore(all []saved) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, r := range reasons {
		at := slices.IndexFunc(all, func(s saved) bool { return s.Gateway == l.gateway && s.Reason == r.Code })
		if at < 0 {
			continue
		}
		s := all[at]
		l.history[i].last = s.Last
		for _, hash := range s.Keys {
			l.put(hash, refusal{i, time.Since(l.began) + min(time.Until(s.Until), l.lifetime)})
		}
	}
	l.changed = false
}
