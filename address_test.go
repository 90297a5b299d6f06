package lanternway

import (
	"strings"
	"testing"

	"github.com/multiformats/go-multiaddr"
)

func TestAURLIsAnAddress(t *testing.T) {
	for text, want := range map[string]string{
		"https://example.org/":              "/dns/example.org/tcp/443/tls/http",
		"https://example.org:8443/a/b.mkv":  "/dns/example.org/tcp/8443/tls/http/http-path/a%2Fb.mkv",
		"https://example.org/a%20b/c%2Fd+e": "/dns/example.org/tcp/443/tls/http/http-path/a%2520b%2Fc%252Fd%2Be",
		"http://192.0.2.7/a/":               "/ip4/192.0.2.7/tcp/80/http/http-path/a%2F",
		"https://[2001:db8::1]/":            "/ip6/2001:db8::1/tcp/443/tls/http",
	} {
		if a, err := ParseAddress(text); err != nil || a.String() != want || URLOf(a) != text {
			t.Errorf("%s is %v and then %q, want %s; error: %v", text, a, URLOf(a), want, err)
		}
	}
	if a, _ := ParseAddress("<Https://Example.org/Zoë 1>"); URLOf(a) != "https://example.org/Zo%C3%AB%201" {
		t.Errorf("a URL as a person types it is %v", a)
	}
	for _, text := range []string{
		"https://ann:secret@example.org/", "https://example.org/?key=secret", "https://example.org/#secret",
		"https://ann:secret", "https:///a", "https://example.org:70000/", "https://bücher.example/", "ftp://example.org/",
	} {
		_, err := ParseAddress(text)
		if expect(t, err, ErrInvalid); strings.Contains(err.Error(), "secret") {
			t.Errorf("the error is %v", err)
		}
	}
}

func TestAURLKeepsItsEscapesBesideWhatIsNotEscaped(t *testing.T) {
	for text, want := range map[string]string{
		"https://example.org/café/films%2Fa.mkv":   "https://example.org/caf%C3%A9/films%2Fa.mkv",
		"https://example.org/my books/C%2B%2B.pdf": "https://example.org/my%20books/C%2B%2B.pdf",
	} {
		if a, err := ParseAddress(text); err != nil || URLOf(a) != want {
			t.Errorf("%s is %v (%v)", text, a, err)
		}
	}
}

func FuzzParseAddress(f *testing.F) {
	f.Add("https://example.org:8443/café/a%2Fb c")
	f.Add("/ip4/192.0.2.7/tcp/80/http/http-path/a%2F")
	f.Fuzz(func(t *testing.T, text string) {
		a, err := ParseAddress(text)
		if err != nil || !strings.HasPrefix(text, "http") {
			return
		}
		if again, err := addressOfURL(URLOf(a)); err != nil || !again.Equal(a) {
			t.Errorf("%q is %v, which is shown as %q (%v)", text, a, URLOf(a), err)
		}
	})
}

func TestAStrangersAddressIsNoURLOfAnotherHost(t *testing.T) {
	for _, text := range []string{
		"/ip4/192.0.2.7/tcp/6881", "/dns/good.example@evil.example/tcp/443/https", "/dns/a.example/tcp/443/https/http-path/x%0Ay",
	} {
		if url := URLOf(multiaddr.StringCast(text)); url != "" {
			t.Errorf("%s is %q", text, url)
		}
	}
}

func TestAPathIsSavedAsItWasGiven(t *testing.T) {
	for text, want := range map[string]string{
		"https://example.org/a\u200cb\u200dc\u200f.pdf":            "https://example.org/a%E2%80%8Cb%E2%80%8Dc%E2%80%8F.pdf",
		"\u200e<https://exam\u200dple.org/lo\u00adng\u200bname>":   "https://example.org/longname",
		"/dns/example.org/tcp/443/tls/http/http-path/c++.pdf":      "https://example.org/c++.pdf",
		"/dns/exam\u200cple.org/tcp/80/http/http-path/a\u200c%20b": "http://example.org/a%E2%80%8C%20b",
	} {
		if a, err := ParseAddress(text); err != nil || URLOf(a) != want {
			t.Errorf("%q is %v (%v)", text, a, err)
		}
	}
}
