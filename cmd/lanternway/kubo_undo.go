package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/ipfs"
)

// kuboChanges has the settings that attach has made, by name. They are kept in Kubo's folder, for --undo.
type kuboChanges map[string]kuboChange

type kuboChange struct {
	Was any `json:"was"`
	Set any `json:"set"`
}

func changesPath(c kuboConfig) string {
	return filepath.Join(repoPath(), "lanternway-"+url.PathEscape(c.describe().ID)+".json")
}

func readChanges(c kuboConfig) (kuboChanges, error) {
	changes := kuboChanges{}
	text, err := os.ReadFile(changesPath(c))
	if errors.Is(err, fs.ErrNotExist) {
		return unrecordedChanges(c), nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &changes); err != nil || changes == nil {
		err = fmt.Errorf("%s is damaged", changesPath(c))
		return nil, hintedError{err, "remove it, and --undo will only take the node out of Kubo's routing"}
	}
	return changes, nil
}

// unrecordedChanges returns those of a release that kept no file, as far as they would pass for the user's choices.
func unrecordedChanges(c kuboConfig) kuboChanges {
	changes := kuboChanges{}
	if c.unrouted() != nil {
		changes[ipfs.ReachabilitySetting] = kuboChange{Set: c.get(ipfs.ReachabilitySetting)}
	}
	return changes
}

// isUsers reports whether a setting has a value that the user has chosen.
func (changes kuboChanges) isUsers(c kuboConfig, name string) bool {
	change, changed := changes[name]
	// The node sets the reachability by itself when it has found the first relay.
	isNodes := name == ipfs.ReachabilitySetting && c.has(name, "private")
	isOurs := changed && (c.has(name, change.Set) || isNodes)
	return c.get(name) != nil && !isOurs
}

// record notes on disk the settings that are about to be made.
func (changes kuboChanges) record(c kuboConfig, settings map[string]any) error {
	for name, value := range settings {
		earlier, changed := changes[name]
		switch {
		case name == routersSetting, hasPassword(name, value):
			// The user's own stay, so there is nothing to remember.
		case changed && !changes.isUsers(c, name):
			changes[name] = kuboChange{earlier.Was, value}
		case !c.has(name, value), value == nil, name == routingSetting && c.unrouted() == nil:
			changes[name] = kuboChange{c.get(name), value}
		}
	}
	if err := os.MkdirAll(repoPath(), 0o700); err != nil { // A wrapper may keep Kubo's own files elsewhere.
		return err
	}
	return files.Replace(changesPath(c), 0o600, func(f *os.File) error { return json.NewEncoder(f).Encode(changes) })
}

// undone returns the earlier values of the settings that the user has not changed since.
func (changes kuboChanges) undone(c kuboConfig) map[string]any {
	settings := map[string]any{}
	for name, change := range changes {
		if c.has(name, change.Set) {
			settings[name] = change.Was
		}
	}
	return settings
}
