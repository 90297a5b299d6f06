// Package torrent works with what BitTorrent users already have: it reads
// .torrent files, and adds the node's tracker to a running client's torrents.
package torrent

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/anacrolix/torrent/bencode"

	"github.com/lanternway/lanternway"
)

// maxFile is room for a torrent of three million pieces.
const maxFile = 64 << 20

// A File is what a .torrent file says about its content.
type File struct {
	Name string
	// Keys are what clients announce: one info hash, or both of a hybrid torrent's with version 1 first.
	Keys []lanternway.Key
	// Private asks that only the torrent's own trackers be told of its peers (BEP 27).
	Private bool
}

// Read reads a .torrent file of version 1 (BEP 3), of version 2 (BEP 52), or a hybrid.
func Read(r io.Reader) (f File, err error) {
	var file struct {
		// Info is hashed exactly as it was written.
		Info bencode.Bytes `bencode:"info"`
	}
	var info struct {
		Name    string  `bencode:"name"`
		Private int     `bencode:"private"`
		Pieces  *string `bencode:"pieces"`
		Version int     `bencode:"meta version"`
	}
	if err = bencode.NewDecoder(io.LimitReader(r, maxFile)).Decode(&file); err == nil {
		err = bencode.Unmarshal(file.Info, &info)
	}
	if err == nil && info.Pieces == nil && info.Version != 2 {
		err = errors.New("it describes no pieces")
	}
	if err != nil {
		return f, fmt.Errorf("not a torrent: %w", err)
	}
	f = File{Name: info.Name, Private: info.Private != 0}
	if v1 := sha1.Sum(file.Info); info.Pieces != nil {
		f.Keys = keysOf(hex.EncodeToString(v1[:]))
	}
	if v2 := sha256.Sum256(file.Info); info.Version == 2 {
		f.Keys = append(f.Keys, keysOf(hex.EncodeToString(v2[:]))...)
	}
	return f, nil
}

// keysOf returns the keys for those info hashes that are valid hex digits. Clients
// announce only the first 20 bytes of a version 2 hash.
func keysOf(hashes ...string) (keys []lanternway.Key) {
	for _, hash := range hashes {
		if key, err := lanternway.ParseKey(hash[:min(len(hash), 2*sha1.Size)]); err == nil {
			keys = append(keys, key)
		}
	}
	return keys
}
