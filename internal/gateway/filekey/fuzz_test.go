package filekey

import (
	"strings"
	"testing"
)

func FuzzRead(f *testing.F) {
	const link = "magnet:?xt=urn:btih:c12fe1c06bba254a9dc9f519b335aa7c1367a88a"
	f.Add("a.magnet", link)
	f.Add("a.torrent", "d10:magnet-uri60:"+link+"e")
	f.Add("a", "d4:infod6:lengthi1e4:name1:a12:piece lengthi1e6:pieces20:aaaaaaaaaaaaaaaaaaaaee")
	f.Fuzz(func(t *testing.T, name, content string) {
		_, _ = Glance(name, strings.NewReader(content))
		if m, _, err := Read(name, strings.NewReader(content)); err == nil && len(m.Keys) == 0 {
			t.Error("it has neither a key nor an error")
		}
	})
}
