// Package torrent works with what BitTorrent users already have: it reads
// .torrent files, and adds the node's tracker to a running client's torrents.
package torrent

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"regexp"
	"strconv"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"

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

// HeadSize is how much of a file [MayBe] needs.
const HeadSize = 8

var dictionaryStart = regexp.MustCompile(`^d\d{1,3}:`)

// MayBe reports whether a file that starts with head is worth a [Read]. Clients rename the torrents that they have
// taken, and browsers save them under any name, so the name does not tell.
func MayBe(head []byte) bool { return dictionaryStart.Match(head) }

// Read reads a .torrent file of version 1 (BEP 3), of version 2 (BEP 52), or a hybrid. It also reads the files in
// which Transmission 3 and rTorrent keep a magnet link until its metadata has come.
func Read(r io.Reader) (f File, err error) {
	text, err := io.ReadAll(io.LimitReader(r, maxFile))
	if err != nil {
		return f, err
	}
	file, ok := dictionary(text)
	// Info is hashed exactly as it was written.
	info, hasInfo := dictionary(file["info"])
	isV1, isV2 := info["pieces"] != nil, string(info["meta version"]) == "i2e"
	switch stub, isStub := dictionary(file["magnet-info"]); {
	case isStub && !isV1 && !isV2:
		return fromLink("magnet:?xt=urn:btih:"+hex.EncodeToString(stringIn(stub["info_hash"])), stub["display-name"])
	case file["magnet-uri"] != nil && !isV1 && !isV2:
		return fromLink(string(stringIn(file["magnet-uri"])), nil)
	case !ok || !hasInfo:
		return f, errors.New("not a torrent: it is not a bencoded dictionary with an info in it")
	case !isV1 && !isV2:
		return f, errors.New("not a torrent: it describes no pieces")
	}
	// Transmission also heeds the flag outside the info.
	isSet := func(flag []byte) bool { return flag != nil && string(flag) != "i0e" }
	// Older clients wrote the name in the machine's code page. Some wrote it again in UTF-8, or named the page.
	name := cmp.Or(string(stringIn(info["name.utf-8"])), inUTF8(stringIn(info["name"]), file["encoding"]))
	f = File{Name: name, Private: isSet(info["private"]) || isSet(file["private"])}
	if v1 := sha1.Sum(file["info"]); isV1 {
		f.Keys = keysOf(hex.EncodeToString(v1[:]))
	}
	if v2 := sha256.Sum256(file["info"]); isV2 {
		f.Keys = append(f.Keys, keysOf(hex.EncodeToString(v2[:]))...)
	}
	return f, nil
}

// inUTF8 converts text that is not UTF-8 from the encoding that its torrent names, if that is a known one.
func inUTF8(text, encoding []byte) string {
	page, err := htmlindex.Get(string(stringIn(encoding)))
	if err != nil || utf8.Valid(text) {
		return string(text)
	}
	converted, _ := page.NewDecoder().Bytes(text) // A decoder replaces what it cannot read.
	return string(converted)
}

func fromLink(link string, name []byte) (File, error) {
	c, err := lanternway.ParseContent(link)
	if err != nil {
		return File{}, errors.New("not a torrent: it holds only a magnet link, which is damaged")
	}
	return File{Name: cmp.Or(string(stringIn(name)), c.Name), Keys: c.Keys}, nil
}

// stringIn returns the bytes of a bencoded string.
func stringIn(value []byte) []byte {
	_, s, _ := bytes.Cut(value, []byte(":"))
	return s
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
