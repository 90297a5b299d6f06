// Package filekey says what a file stands for: a torrent for its info hashes, a magnet file for its link, and any other
// file for its SHA-256. The command and the page both use it, so that they provide a file under the same key.
package filekey

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/torrent"
	"github.com/lanternway/lanternway/internal/usertext"
)

// maxMagnetFile is room for a link with hundreds of trackers.
const maxMagnetFile = 1 << 20

// torrentName matches a torrent's name, also after a client has marked it as taken from its watch folder.
var torrentName = regexp.MustCompile(`(?i)\.torrent(\.(added|loaded|imported|invalid))?$`)

var errNoTorrent = errors.New("not a torrent: it does not begin like one, and may be a web page or an archive")

// bookkeeping matches the files that clients keep beside their torrents: qBittorrent's and Deluge's, Transmission's,
// rTorrent's, aria2's and µTorrent's.
var bookkeeping = regexp.MustCompile(`(?i)(\.fastresume|(^|/)torrents\.state|(^|/)BT_backup/queue|[[:xdigit:]]{16}\.resume|` +
	`\.torrent\.(rtorrent|libtorrent_resume)|\.aria2|(^|/)resume\.dat)(\.(bak|old|new|tmp))?$`)

// ErrBookkeeping is why such a file is left out of a folder.
var ErrBookkeeping = errors.New("a BitTorrent client's own record of its work, which it keeps rewriting")

// IsBookkeeping reports whether a file in a folder is no content. Its path has slashes.
func IsBookkeeping(path string) bool { return bookkeeping.MatchString(path) }

// A Meaning is what a file stands for. Its Name is the one inside a torrent or a link.
type Meaning struct {
	lanternway.Content
	// Private marks a private torrent.
	Private bool
}

// Glance goes by what a file has in it, and gives no keys for one that has to be hashed. If only its name says that it
// is a torrent, it is a damaged one. Errors begin with the name.
func Glance(name string, r io.Reader) (Meaning, error) {
	if strings.EqualFold(filepath.Ext(name), ".magnet") {
		return readMagnet(name, r)
	}
	t, err := readTorrent(bufio.NewReaderSize(r, torrent.HeadSize))
	switch {
	case err == nil:
		return Meaning{lanternway.Content{Keys: t.Keys, Name: t.Name}, t.Private}, nil
	case torrentName.MatchString(name):
		return Meaning{}, fmt.Errorf("%s is %w", name, err)
	}
	return Meaning{}, nil
}

// Read is Glance and then the hashing, for a file that can be read only once. hashed says that it came to that.
func Read(name string, r io.Reader) (m Meaning, hashed bool, err error) {
	hash := sha256.New()
	m, err = Glance(name, io.TeeReader(r, hash))
	if err != nil || len(m.Keys) > 0 {
		return m, false, err
	}
	if _, err := io.Copy(hash, r); err != nil {
		return m, true, err
	}
	m.Content, err = lanternway.ParseContent(hex.EncodeToString(hash.Sum(nil)))
	return m, true, err
}

func readTorrent(r *bufio.Reader) (torrent.File, error) {
	if head, _ := r.Peek(torrent.HeadSize); !torrent.MayBe(head) {
		return torrent.File{}, errNoTorrent
	}
	return torrent.Read(r)
}

// readMagnet reads a file in which a client keeps one magnet link.
func readMagnet(name string, r io.Reader) (m Meaning, err error) {
	link, err := usertext.ReadAtMost(r, maxMagnetFile)
	if err == nil {
		m.Content, err = lanternway.ParseContent(link)
	}
	if err != nil {
		return Meaning{}, fmt.Errorf("%s: %w", name, err)
	}
	return m, nil
}
