package torrent

import (
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
)

// The keys of each are out of order, so that a hash of anything but these very bytes would be wrong.
const (
	v1     = "d4:name4:film6:lengthi1e6:pieces20:01234567890123456789e"
	v2     = "d4:name4:film9:file treede12:meta versioni2ee"
	hybrid = "d4:name4:film12:meta versioni2e6:pieces0:7:privatei1ee"
)

func fileWith(info string) string { return "d8:announce3:url4:info" + info + "e" }

func TestRead(t *testing.T) {
	first := func(info string) string { return fmt.Sprintf("%x", sha1.Sum([]byte(info))) }
	second := func(info string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(info)))[:40] }
	for info, want := range map[string]string{
		v1:     "{film [" + first(v1) + "] false}",
		v2:     "{film [" + second(v2) + "] false}",
		hybrid: "{film [" + first(hybrid) + " " + second(hybrid) + "] true}",
	} {
		if got, err := Read(strings.NewReader(fileWith(info))); err != nil || fmt.Sprint(got) != want {
			t.Errorf("%s: got %v, %v; want %s", info, got, err, want)
		}
	}
	for _, text := range []string{"", "<html>", "de", fileWith("de"), fileWith("i1e"), fileWith(v1)[:40], fileWith("d6:pieces99999999999:e")} {
		if got, err := Read(strings.NewReader(text)); err == nil {
			t.Errorf("%q is %v", text, got)
		}
	}
}

func TestANameInAnOldCodePage(t *testing.T) {
	for _, c := range []struct{ encoding, name, want string }{
		{"GBK", "\xb5\xc6\xc1\xfd", "灯笼"},
		{"windows-1251", "\xca\xe8\xed\xee", "Кино"},
		{"windows-1251", "Кино", "Кино"},
		{"unheard of", "a\xff", "a\xff"},
	} {
		text := fmt.Sprintf("d8:encoding%d:%s4:infod4:name%d:%s6:pieces0:ee", len(c.encoding), c.encoding, len(c.name), c.name)
		if f, err := Read(strings.NewReader(text)); err != nil || f.Name != c.want {
			t.Errorf("%q in %s gives %q, %v", c.name, c.encoding, f.Name, err)
		}
	}
}

func TestOddFiles(t *testing.T) {
	if _, err := Read(strings.NewReader("d4:info" + strings.Repeat("l", 30<<20))); err == nil {
		t.Error("lists without end are a torrent")
	}
	if f, err := Read(strings.NewReader("d4:info" + v1 + "7:privatei1ee")); err != nil || !f.Private {
		t.Errorf("a flag outside the info gives %+v, %v", f, err)
	}
	if f, err := Read(strings.NewReader(fileWith("d5:filesld4:pathl1:ae6:lengthi5eee6:pieces0:e"))); err != nil || len(f.Keys) != 1 {
		t.Errorf("keys out of order give %+v, %v", f, err)
	}
}

func FuzzRead(f *testing.F) {
	for _, info := range []string{v1, v2, hybrid} {
		f.Add(fileWith(info))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if file, err := Read(strings.NewReader(text)); err == nil && len(file.Keys) == 0 {
			t.Fatal("a torrent has no key")
		}
	})
}

// A fakeClient has one torrent, and notes what is done to it.
type fakeClient struct {
	torrent
	done []string
}

func (c *fakeClient) torrents(context.Context) ([]torrent, error) { return []torrent{c.torrent}, nil }

func (c *fakeClient) settings(context.Context) (settings, error) { return settings{port: 6881}, nil }

func (c *fakeClient) states(context.Context) (map[string]state, error) { return nil, nil }

func (c *fakeClient) reread(context.Context, torrent) (torrent, error) { return c.torrent, nil }

func (c *fakeClient) announce(context.Context, torrent) error { return nil }

func (c *fakeClient) add(_ context.Context, _ torrent, url string) error {
	c.done, c.trackers = append(c.done, "+"+url), append(slices.Clone(c.trackers), url)
	return nil
}

func (c *fakeClient) remove(_ context.Context, _ torrent, url string) error {
	c.done = append(c.done, "-"+url)
	c.trackers = slices.DeleteFunc(slices.Clone(c.trackers), func(other string) bool { return other == url })
	return nil
}

func TestWhichTorrentsGetTheTracker(t *testing.T) {
	for _, c := range []struct {
		trackers        string
		private, unread bool
		attach, detach  string
	}{
		{trackers: "", attach: "+ours"},
		{trackers: "theirs", attach: "+ours"},
		{trackers: "theirs ours", detach: "-ours"},
		{trackers: "alias theirs", attach: "+ours -alias", detach: "-alias"},
		{trackers: "alias ours", attach: "-alias", detach: "-alias -ours"},
		{trackers: "theirs", private: true},
		{trackers: "", private: true},
		{trackers: "alias", private: true, attach: "+ours -alias"},
		{trackers: "theirs", unread: true},
		{trackers: "http://localhost:7410 alias", private: true, attach: "+ours -alias"},
		{trackers: "theirs ours", private: true, attach: "-ours", detach: "-ours"},
		{trackers: "theirs http://127.0.0.1:7400", private: true, detach: "-http://127.0.0.1:7400"},
		{trackers: "", unread: true, attach: "+ours?unread=1"},
		{trackers: "ours?unread=1", unread: true, detach: "-ours?unread=1"},
		{trackers: "ours?unread=1", attach: "+ours -ours?unread=1", detach: "-ours?unread=1"},
		{trackers: "ours?unread=1", private: true, attach: "-ours?unread=1", detach: "-ours?unread=1"},
		{trackers: "ours?unread=1 theirs", private: true, attach: "-ours?unread=1", detach: "-ours?unread=1"},
		{trackers: "alias", unread: true, attach: "+ours -alias", detach: "-alias"},
	} {
		one := torrent{File: File{Private: c.private}, unread: c.unread, trackers: strings.Fields(c.trackers)}
		attached, detached, urls := &fakeClient{torrent: one}, &fakeClient{torrent: one}, []string{"ours", "alias", "http://127.0.0.1:7400"}
		r, _ := Attach(t.Context(), attached, "ours", urls, ignoreNames)
		Detach(t.Context(), detached, func(url string) bool { return slices.Contains(urls, url) })
		if strings.Join(attached.done, " ") != c.attach || strings.Join(detached.done, " ") != c.detach || (r.Changed+r.Cleared == 1) != (c.attach != "") {
			t.Errorf("%+v: attaching did %s and says %+v, and detaching did %s", c, attached.done, r, detached.done)
		}
	}
}

func ignoreNames(map[lanternway.Key]string) {}

func TestAPublicTorrentIsNamedBeforeItCanAnnounce(t *testing.T) {
	for _, private := range []bool{false, true} {
		client, named := &fakeClient{torrent: torrent{File: File{Name: "film", Keys: []lanternway.Key{{}}, Private: private}}}, false
		Attach(t.Context(), client, "ours", nil, func(names map[lanternway.Key]string) { named = len(names) == 1 && len(client.done) == 0 })
		if named == private {
			t.Errorf("private is %t, and named in time is %t", private, named)
		}
	}
}
