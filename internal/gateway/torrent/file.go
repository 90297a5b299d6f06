// Package torrent works with what BitTorrent users already have: it reads
// .torrent files, and adds the node's tracker to a running client's torrents.
package torrent

import (
	"bytes"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"strconv"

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
	text, err := io.ReadAll(io.LimitReader(r, maxFile))
	if err != nil {
		return f, err
	}
	file, ok := dictionary(text)
	// Info is hashed exactly as it was written.
	info, hasInfo := dictionary(file["info"])
	isV1, isV2 := info["pieces"] != nil, string(info["meta version"]) == "i2e"
	switch {
	case !ok || !hasInfo:
		return f, errors.New("not a torrent: it is not a bencoded dictionary with an info in it")
	case !isV1 && !isV2:
		return f, errors.New("not a torrent: it describes no pieces")
	}
	// Transmission also heeds the flag outside the info.
	isSet := func(flag []byte) bool { return flag != nil && string(flag) != "i0e" }
	_, name, _ := bytes.Cut(info["name"], []byte(":"))
	f = File{Name: string(name), Private: isSet(info["private"]) || isSet(file["private"])}
	if v1 := sha1.Sum(file["info"]); isV1 {
		f.Keys = keysOf(hex.EncodeToString(v1[:]))
	}
	if v2 := sha256.Sum256(file["info"]); isV2 {
		f.Keys = append(f.Keys, keysOf(hex.EncodeToString(v2[:]))...)
	}
	return f, nil
}

// dictionary returns the values, still encoded, of the dictionary that text starts with. A stranger may have written
// the file, so nothing here recurses. Keys may be in any order, as they may for the clients.
func dictionary(text []byte) (values map[string][]byte, ok bool) {
	if text, ok = bytes.CutPrefix(text, []byte("d")); !ok {
		return nil, false
	}
	for values = map[string][]byte{}; !bytes.HasPrefix(text, []byte("e")); {
		keySize := valueSize(text)
		size := valueSize(text[keySize:])
		_, key, isString := bytes.Cut(text[:keySize], []byte(":"))
		if size == 0 || !isString {
			return nil, false
		}
		values[string(key)], text = text[keySize:keySize+size], text[keySize+size:]
	}
	return values, true
}

// valueSize returns the size of the bencoded value that text starts with, or 0 if there is none.
func valueSize(text []byte) int {
	for at, depth := 0, 0; at < len(text); {
		switch text[at] {
		case 'd', 'l':
			at, depth = at+1, depth+1
		case 'e':
			at, depth = at+1, depth-1
		case 'i':
			end := bytes.IndexByte(text[at:], 'e')
			if end < 0 {
				return 0
			}
			at += end + 1
		default:
			digits, rest, found := bytes.Cut(text[at:], []byte(":"))
			size, err := strconv.ParseUint(string(digits), 10, 31)
			if !found || err != nil || int(size) > len(rest) {
				return 0
			}
			at += len(digits) + 1 + int(size)
		}
		if depth < 0 {
			return 0
		} else if depth == 0 {
			return at
		}
	}
	return 0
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
