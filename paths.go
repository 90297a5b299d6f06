package lanternway

import (
	"path"
	"strings"
	"sync"

	"github.com/lanternway/lanternway/internal/files"
)

// SetPaths notes from which files some keys were provided, for [Node.ProvidedFrom]. A path is absolute, with slashes.
// Paths are kept as the names of [Node.SetNames] are.
func (n *Node) SetPaths(paths map[Key]string) error { return n.keepTexts(n.paths.file(), paths) }

// An Origin is a key that a node provides, and the file that it came from.
type Origin struct {
	Key  Key
	Name string
	// Path is empty if the node was told only the Name.
	Path string
	// Within is the one that the file is at or below, of the paths that were asked about.
	Within string
}

// ProvidedFrom returns the keys that n provides from files at or below some paths, whatever those files have now. Of a
// key without a path, it goes by whether the end of a path could be the start of its name.
func (n *Node) ProvidedFrom(paths []string) (origins []Origin) {
	whole, ends := map[string]string{}, map[string]string{}
	for _, p := range paths {
		whole[p] = p
		for end, more := p, true; more; _, end, more = strings.Cut(end, "/") {
			ends[end] = p
		}
	}
	for key := range n.provided {
		o := Origin{Key: key, Path: n.paths.file().Of(key.String())}
		if _, ofFile := key.SHA256(); o.Path == "" && ofFile {
			o.Within = closestAbove(n.Name(key), ends)
		} else {
			o.Within = closestAbove(o.Path, whole)
		}
		if o.Within != "" {
			o.Name = n.Name(key)
			origins = append(origins, o)
		}
	}
	return origins
}

// closestAbove returns what a map has for a file, or else for the nearest of its directories.
func closestAbove(file string, byPath map[string]string) string {
	for last := ""; file != last; last, file = file, path.Dir(file) {
		if found, ok := byPath[file]; ok {
			return found
		}
	}
	return ""
}

// lazyNames reads its file when that is first needed, since most runs of a node never ask for a path.
type lazyNames struct {
	read  func() *files.Names
	mu    sync.Mutex
	names *files.Names
}

func (l *lazyNames) file() *files.Names {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.names == nil {
		l.names = l.read()
	}
	return l.names
}

func (l *lazyNames) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.names != nil {
		l.names.Close()
	}
}
