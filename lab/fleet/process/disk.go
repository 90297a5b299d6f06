//go:build linux

package process

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A Disk is the path of a node's data folder. The node must be stopped or paused while anything is done to it.
type Disk string

// Backup copies the folder, in place of any earlier copy. A power cut leaves the whole copy or none.
func (d Disk) Backup() error {
	draft := d.backup() + ".draft"
	if err := cmp.Or(os.RemoveAll(d.backup()), os.RemoveAll(draft), os.MkdirAll(string(d), 0o700)); err != nil {
		return err
	}
	if err := os.CopyFS(draft, os.DirFS(string(d))); err != nil {
		return err
	}
	if err := filepath.WalkDir(draft, syncFile); err != nil {
		return err
	}
	return os.Rename(draft, d.backup())
}

// HasBackup reports whether there is a copy that has not been restored.
func (d Disk) HasBackup() bool {
	_, err := os.Stat(d.backup())
	return err == nil
}

// Restore puts the copy in the folder's place.
func (d Disk) Restore() error { return cmp.Or(d.Wipe(), os.Rename(d.backup(), string(d))) }

// Wipe removes the folder.
func (d Disk) Wipe() error { return os.RemoveAll(string(d)) }

func (d Disk) backup() string { return string(d) + ".old" }

func syncFile(path string, _ fs.DirEntry, err error) error {
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
