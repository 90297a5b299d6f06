// Package torrent works with what BitTorrent users already have: it reads
// .torrent files, and adds the node's tracker to a running client's torrents.
package torrent

import (
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"regexp"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/lanternway/lanternway"
)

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
	var (
		s, v1, v2          = newScanner(r), sha1.New(), sha256.New()
		hasInfo, hasPieces bool
		// Older clients wrote the name in the machine's code page. Some wrote it again in UTF-8, or named the page.
		name, utf8Name, encoding string
		version                  string
		link, stubHash, stubName string
	)
	private := func() { f.Private = s.text() != "0" || f.Private }
	info := fields{
		"name": s.into(&name), "name.utf-8": s.into(&utf8Name), "meta version": s.into(&version), "private": private,
		"pieces": func() {
			hasPieces = true
			s.skip()
		},
	}
	stub := fields{"info_hash": s.into(&stubHash), "display-name": s.into(&stubName)}
	hashes := io.MultiWriter(v1, v2)
	s.dictionary(fields{
		"encoding": s.into(&encoding), "magnet-uri": s.into(&link),
		"private":     private, // Transmission also heeds the flag outside the info.
		"magnet-info": func() { s.dictionary(stub) },
		"info": func() {
			hasInfo = s.peek() == 'd'
			v1.Reset()
			v2.Reset()
			s.copyTo(hashes) // It is hashed exactly as it was written.
			s.dictionary(info)
			s.copyTo(io.Discard)
		},
	})
	if hasPieces {
		f.Keys = keysOf(hex.EncodeToString(v1.Sum(nil)))
	}
	if version == "2" {
		f.Keys = append(f.Keys, keysOf(hex.EncodeToString(v2.Sum(nil)))...)
	}
	if stubHash != "" {
		link = "magnet:?xt=urn:btih:" + hex.EncodeToString([]byte(stubHash))
	}
	switch {
	case s.err != nil:
		return File{}, s.err
	case len(f.Keys) > 0:
		f.Name = cmp.Or(utf8Name, inUTF8(name, encoding))
		return f, nil
	case link != "":
		c, err := lanternway.ParseContent(link)
		if err != nil {
			return File{}, errors.New("not a torrent: it holds only a magnet link, which is damaged")
		}
		return File{Name: cmp.Or(stubName, c.Name), Keys: c.Keys, Private: f.Private}, nil
	case hasInfo:
		return File{}, errors.New("not a torrent: it describes no pieces")
	}
	return File{}, errSyntax
}

// inUTF8 converts text that is not UTF-8 from the encoding that its torrent names, if that is a known one.
func inUTF8(text, encoding string) string {
	page, err := htmlindex.Get(encoding)
	if err != nil || utf8.ValidString(text) {
		return text
	}
	converted, _ := page.NewDecoder().String(text) // A decoder replaces what it cannot read.
	return converted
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
