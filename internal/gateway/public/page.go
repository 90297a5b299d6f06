package public

import (
	"bytes"
	"compress/gzip"
	"embed"
	"html"
	"net/http"
	"path"
	"strings"
	"sync"

	"github.com/lanternway/lanternway"
)

// page/page.js is built from js/page by "make js-build", and is kept here so that "go build" needs no Node.
//
//go:embed page
var embedded embed.FS

// pagePolicy lets the page call any gateway, and load nothing from elsewhere. With no trusted types to be had, an
// owner's words can only ever be text.
const pagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src *; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

var mediaTypes = map[string]string{
	".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml", ".txt": "text/plain",
}

const index = "index.html"

// files are those of the page by name. Each gives its text, and the same compressed.
type files map[string]func() (plain, packed []byte)

// pageFor returns the page for a network. It is told the network's rules and gateways, and none of its peers.
func pageFor(n *lanternway.Network) files {
	rules := lanternway.Network{Name: n.Name, Puzzle: n.Puzzle, MaxLifetime: n.MaxLifetime, Gateways: n.Gateways}
	all := files{}
	entries, _ := embedded.ReadDir("page") // The compiler has seen it.
	for _, entry := range entries {
		all[entry.Name()] = sync.OnceValues(func() (plain, packed []byte) {
			plain, _ = embedded.ReadFile("page/" + entry.Name())
			if entry.Name() == index {
				link, _ := rules.Link() // The node runs under these rules.
				plain = bytes.Replace(plain, []byte("{{link}}"), []byte(html.EscapeString(link)), 1)
			}
			var b bytes.Buffer
			w := gzip.NewWriter(&b)
			_, _ = w.Write(plain) // A buffer does not fail.
			_ = w.Close()
			return plain, b.Bytes()
		})
	}
	return all
}

func (all files) serve(w http.ResponseWriter, r *http.Request, _ *visit) error {
	name := r.PathValue("file")
	if name == "" {
		name = index
	}
	if all[name] == nil {
		return errPrivate
	}
	text, packed := all[name]()
	h := w.Header()
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		h.Set("Content-Encoding", "gzip")
		text = packed
	}
	h.Set("Vary", "Accept-Encoding")
	h.Set("Content-Type", mediaTypes[path.Ext(name)]+"; charset=utf-8")
	h.Set("Content-Security-Policy", pagePolicy)
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cache-Control", "max-age=600")
	_, _ = w.Write(text) // If the browser has gone, there is nobody to tell.
	return nil
}
