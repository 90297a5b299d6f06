package torrent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/tracker"
)

// A Client is a running BitTorrent program, by way of its remote control.
type Client interface {
	torrents(context.Context) ([]torrent, error)
	// port returns where it listens for peers.
	port(context.Context) (uint16, error)
	// add gives the tracker a tier of its own. Within a tier a client uses only one
	// tracker (BEP 12), so ours would either go unused or take the place of another.
	add(ctx context.Context, t torrent, url string) error
	remove(ctx context.Context, t torrent, url string) error
}

type torrent struct {
	File
	// id is what the client knows it by.
	id string
	// trackers are URLs, and tiers is how many tiers they are in.
	trackers []string
	tiers    int
	// unread marks a magnet link whose metadata has not come, so that Private is not known.
	unread bool
}

// ErrLogin means that a client wants a user name and password, or others than it was given.
var ErrLogin = errors.New("the client refuses the login")

// ErrRefused means that a client turns the caller away, whatever its login.
var ErrRefused = errors.New("the client refuses this caller")

// A Result says what became of a client's torrents.
type Result struct {
	// Changed got the tracker or lost it, and Unchanged were as they should be.
	Changed   int `json:"changed"`
	Unchanged int `json:"unchanged"`
	// Replaced are those of the changed that had the tracker under another URL.
	Replaced int `json:"replaced"`
	// Private were left alone, and so were Unread, which are magnet links that may turn out to be private.
	Private int `json:"private"`
	Unread  int `json:"unread"`
	// Waiting are magnet links that have the tracker, and are published only until they have received something.
	Waiting int `json:"waiting"`
	// Cleared are private torrents that had been given the tracker before that was known, and have lost it.
	Cleared int `json:"cleared"`
	// Names has what the torrents that now have the tracker are called.
	Names map[lanternway.Key]string `json:"-"`
	// Detached has the keys of the torrents that are not to be published for the client, whose Port that is.
	Detached []lanternway.Key `json:"-"`
	Port     uint16           `json:"-"`
}

// Attach makes announceURL a tracker of each public torrent in c. The aliases are other URLs of the same
// tracker, which it replaces. A private torrent keeps the tracker only if it came with it.
//
// A magnet link that names no tracker may yet turn out to be private. It gets a URL that says so, which a later
// call replaces or takes off.
//
// expect is given the names of the public torrents before any of them can announce.
func Attach(
	ctx context.Context, c Client, announceURL string, aliases []string, expect func(map[lanternway.Key]string),
) (r Result, err error) {
	all, err := r.begin(ctx, c)
	if err != nil {
		return r, err
	}
	expect(publicNames(all))
	aliases = append([]string{announceURL}, aliases...)
	for _, t := range all {
		named, guessed := t.trackersAt(aliases...), t.trackersAt(unread(aliases)...)
		want := announceURL
		switch {
		case t.Private && (len(named) == 0 || t.hasOwnTracker(aliases)):
			// Whoever makes a torrent for a community writes the loopback address into it.
			given := slices.Concat(guessed, slices.DeleteFunc(named, isLoopback))
			if len(given) == 0 {
				r.Private++
				continue
			}
			r.Cleared, r.Detached = r.Cleared+1, append(r.Detached, t.Keys...)
			if err := remove(ctx, c, t, given); err != nil {
				return r, err
			}
			continue
		case len(named) > 0 || !t.unread:
		case len(guessed) == 0 && len(t.trackers) > 0: // That tracker may be a private one.
			r.Unread++
			continue
		default:
			want, r.Waiting = unread(aliases)[0], r.Waiting+1
		}
		has := len(t.trackersAt(want)) > 0
		others := slices.DeleteFunc(slices.Concat(named, guessed), func(url string) bool { return url == want })
		if err := replace(ctx, c, t, others, want); err != nil {
			return r, err
		}
		r.count(!has || len(others) > 0)
		r.Replaced += min(len(others), 1)
		for _, key := range t.Keys {
			r.Names[key] = t.Name
		}
	}
	return r, nil
}

func publicNames(all []torrent) map[lanternway.Key]string {
	names := map[lanternway.Key]string{}
	for _, t := range all {
		for _, key := range t.Keys {
			if !t.Private && !t.unread {
				names[key] = t.Name
			}
		}
	}
	return names
}

// Detach takes our tracker, under any of its URLs, off each torrent in c, but for a private one that has no other and so came with it.
func Detach(ctx context.Context, c Client, isOurs func(url string) bool) (r Result, err error) {
	all, err := r.begin(ctx, c)
	if err != nil {
		return r, err
	}
	var urls []string
	seen := map[string]bool{}
	for _, t := range all {
		for _, u := range t.trackers {
			if u = strings.TrimRight(strings.TrimSuffix(u, tracker.Unread+"=1"), "?&"); !seen[u] && isOurs(u) {
				urls = append(urls, u)
			}
			seen[u] = true
		}
	}
	for _, t := range all {
		named, ours := t.trackersAt(urls...), t.trackersAt(unread(urls)...)
		// Those that have lost it already count too, in case an earlier call was cut short.
		if !t.Private || len(named) == 0 || t.hasOwnTracker(urls) {
			ours, r.Detached = append(ours, named...), append(r.Detached, t.Keys...)
		}
		if t.Private && len(ours) == 0 {
			r.Private++
			continue
		}
		if err := remove(ctx, c, t, ours); err != nil {
			return r, err
		}
		r.count(len(ours) > 0)
	}
	return r, nil
}

func (r *Result) begin(ctx context.Context, c Client) (all []torrent, err error) {
	if all, err = c.torrents(ctx); err == nil {
		r.Port, err = c.port(ctx)
	}
	r.Names = map[lanternway.Key]string{}
	return all, err
}

func (r *Result) count(changed bool) {
	if changed {
		r.Changed++
	} else {
		r.Unchanged++
	}
}

// replace adds the new URL first, so that a call which is cut short leaves the torrent with one. But Transmission 4.0
// refuses a URL that differs from another only in its query, so such twins go before.
func replace(ctx context.Context, c Client, t torrent, old []string, want string) error {
	if len(t.trackersAt(want)) > 0 {
		return remove(ctx, c, t, old)
	}
	var twins, others []string
	_, refusesTwins := c.(*transmission)
	for _, u := range old {
		if refusesTwins && strings.Split(u, "?")[0] == strings.Split(want, "?")[0] {
			twins = append(twins, u)
		} else {
			others = append(others, u)
		}
	}
	if err := remove(ctx, c, t, twins); err != nil {
		return err
	}
	if err := c.add(ctx, t, want); err != nil {
		return err
	}
	return remove(ctx, c, t, others)
}

func remove(ctx context.Context, c Client, t torrent, trackers []string) error {
	for _, tr := range trackers {
		if err := c.remove(ctx, t, tr); err != nil {
			return err
		}
	}
	return nil
}

// unread returns urls as they are given to a magnet link that may be private.
func unread(urls []string) (marked []string) {
	for _, u := range urls {
		joint := "?"
		if strings.Contains(u, "?") {
			joint = "&"
		}
		marked = append(marked, u+joint+tracker.Unread+"=1")
	}
	return marked
}

// hasOwnTracker reports whether t names a tracker that is neither among ours nor another node's on this machine.
func (t torrent) hasOwnTracker(ours []string) bool {
	return slices.ContainsFunc(t.trackers, func(u string) bool {
		return !slices.Contains(ours, u) && !slices.Contains(unread(ours), u) && !isLoopback(u) && hostOf(u) != "0.0.0.0"
	})
}

func isLoopback(u string) bool { return door.IsLoopback(hostOf(u)) }

func hostOf(u string) string {
	if at, err := url.Parse(u); err == nil {
		return at.Hostname()
	}
	return ""
}

func (t torrent) trackersAt(urls ...string) []string {
	return slices.DeleteFunc(slices.Clone(t.trackers), func(url string) bool { return !slices.Contains(urls, url) })
}

// newHTTP takes no proxy from the environment, since a password goes with each call.
func newHTTP() *http.Client {
	jar, _ := cookiejar.New(nil) // It has no options to fail on.
	return &http.Client{Transport: new(http.Transport), Jar: jar, Timeout: time.Minute}
}

func send(c *http.Client, r *http.Request) (*http.Response, error) {
	response, err := c.Do(r)
	return response, explainSilence(r, err)
}

func explainSilence(r *http.Request, err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the client at %s has not answered in time, so it may be paused, busy or stuck", r.URL.Host)
	}
	return err
}

// maxReason is more than a client's page about a refusal has.
const maxReason = 4 << 10

var markup = regexp.MustCompile(`<[^>]*>`)

// readReply decodes a response's JSON into reply, unless that is nil.
func readReply(response *http.Response, reply any) error {
	body, err := io.ReadAll(response.Body)
	at := url.URL{Scheme: response.Request.URL.Scheme, Host: response.Request.URL.Host, Path: response.Request.URL.Path}
	// Both clients say why they turn a caller away, such as a whitelist or a ban. qBittorrent says nothing of a login.
	reason := strings.Join(strings.Fields(markup.ReplaceAllString(string(body[:min(len(body), maxReason)]), " ")), " ")
	reason = strings.TrimSuffix(reason, http.StatusText(response.StatusCode))
	switch status := response.StatusCode; {
	case err != nil:
		return explainSilence(response.Request, err)
	case status == http.StatusUnauthorized, status == http.StatusForbidden && reason == "":
		return ErrLogin
	case status == http.StatusForbidden, status == http.StatusMisdirectedRequest:
		return fmt.Errorf("%w: %.400q", ErrRefused, reason)
	case status/100 != 2:
		return fmt.Errorf("%v answers %q", &at, response.Status)
	case reply != nil && json.Unmarshal(body, reply) != nil:
		return fmt.Errorf("some other program answers at %v", &at)
	}
	return nil
}
