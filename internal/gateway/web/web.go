// Package web is the status page: a few files that are embedded as they were
// written. They know nothing of the node, and get all that they show from its API.
package web

import (
	"embed"
	"net/http"
	"path"
	"strings"
)

//go:embed page
var files embed.FS

// policy lets the page load nothing from elsewhere. With no trusted types to be
// had, the browser also refuses to turn any string into markup, so a stranger's
// words can only ever be text.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// types stands in for package mime, which would load the system's whole table.
var types = map[string]string{".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}

// File returns a handler for r, if r asks for one of the page's files.
func File(r *http.Request) (http.Handler, bool) {
	name := strings.TrimPrefix(r.URL.Path, "/")
	if name == "" {
		name = "page/index.html"
	}
	if !strings.HasPrefix(name, "page/") || r.Method != http.MethodGet && r.Method != http.MethodHead {
		return nil, false
	}
	content, err := files.ReadFile(name)
	if err != nil {
		return nil, false
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", types[path.Ext(name)]+"; charset=utf-8")
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Referrer-Policy", "no-referrer")
		_, _ = w.Write(content) // If the browser has gone, there is nobody to tell.
	}), true
}
