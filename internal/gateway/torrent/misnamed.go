package torrent

import (
	"bufio"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lanternway/lanternway"
)

// Transmission 3 loads every file in its folder "torrents", but writes a torrent's trackers only to the name that it
// would have given the file itself. For one that was copied there it answers "success" and changes nothing.

// renameFile gives t's file the name that Transmission looks for, as it does itself when it upgrades a folder.
// It reports whether it has, which takes a client on this machine and the right to write in that folder.
func (c *transmission) renameFile(ctx context.Context, t torrent) bool {
	if !c.isLocal || len(t.Keys) == 0 {
		return false
	}
	list, _ := c.get(ctx, map[string]any{"ids": []string{t.id}, "fields": []string{"torrentFile"}})
	if len(list) != 1 {
		return false
	}
	wanted := list[0].TorrentFile
	folder, name := filepath.Split(wanted)
	isItsOwn := filepath.Base(folder) == "torrents" && filepath.Ext(name) == ".torrent"
	if _, err := os.Lstat(wanted); !isItsOwn || !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	if c.files == nil {
		c.files = torrentFilesIn(folder)
	}
	file := c.files[t.Keys[0]]
	return filepath.Dir(file) == filepath.Dir(wanted) && os.Rename(file, wanted) == nil
}

// torrentFilesIn returns the paths of those that can be read, by their first key. It has none for a torrent that
// is there twice: the client has loaded only one, and would write its trackers over those of the other.
func torrentFilesIn(folder string) map[lanternway.Key]string {
	paths := map[lanternway.Key]string{}
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		if filepath.Ext(path) != ".torrent" || !entry.Type().IsRegular() {
			continue
		}
		if f, err := os.Open(path); err == nil {
			if t, err := Read(bufio.NewReader(f)); err == nil {
				if _, isTwice := paths[t.Keys[0]]; isTwice {
					path = ""
				}
				paths[t.Keys[0]] = path
			}
			f.Close()
		}
	}
	return paths
}
