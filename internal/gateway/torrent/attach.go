package torrent

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/tracker"
)

// A Client is a running BitTorrent program, by way of its remote control.
type Client interface {
	// settings comes before any other call.
	settings(context.Context) (settings, error)
	torrents(context.Context) ([]torrent, error)
	// states returns that of each torrent by its id, and takes one call.
	states(context.Context) (map[string]state, error)
	// reread returns t with the trackers that it has now.
	reread(ctx context.Context, t torrent) (torrent, error)
	// add gives the tracker a tier of its own. Within a tier a client uses only one
	// tracker (BEP 12), so ours would either go unused or take the place of another.
	add(ctx context.Context, t torrent, url string) error
	remove(ctx context.Context, t torrent, url string) error
	// announce has it announce a torrent as soon as it may.
	announce(ctx context.Context, t torrent) error
}

type settings struct {
	// port is where it listens for peers.
	port uint16
	// firstTierOnly names the setting under which it asks a later tier only if the earlier ones fail, if that is so.
	firstTierOnly string
	// suspects are sentences about settings that can keep every announce from the node.
	suspects []string
}

type torrent struct {
	File
	// id is what the client knows it by.
	id string
	// trackers are URLs. tiers has the tier of each, and heard what the client last made of an announce to it.
	trackers []string
	tiers    map[string]int
	heard    map[string]string
	// unread marks a magnet link whose metadata has not come, so that Private is not known.
	unread bool
	state  state
}

// A state says whether a client announces a torrent.
type state int

const (
	paused state = iota
	// queued is also for one that is being checked.
	queued
	running
)

// addTracker is for a listing.
func (t *torrent) addTracker(url string, tier int, heard string) {
	if t.trackers == nil {
		t.tiers, t.heard = map[string]int{}, map[string]string{}
	}
	t.trackers, t.tiers[url], t.heard[url] = append(t.trackers, url), tier, heard
}

// A Failure is a torrent that a client would not change.
type Failure struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// A Result says what became of a client's torrents.
type Result struct {
	// Changed got the tracker or lost it, and Unchanged were as they should be.
	Changed   int `json:"changed"`
	Unchanged int `json:"unchanged"`
	// Replaced are those of the changed that had the tracker under another URL.
	Replaced int `json:"replaced"`
	// NeedsRestart says that those are so many that the client is held up by its announces to the old URL.
	NeedsRestart bool `json:"needs_restart,omitempty"`
	// Private were left alone, and so were Unread, which are magnet links that may turn out to be private.
	Private int `json:"private"`
	Unread  int `json:"unread"`
	// Waiting are magnet links that have the tracker, and are published only until they have received something.
	Waiting int `json:"waiting"`
	// Cleared are private torrents that had been given the tracker before that was known, and have lost it.
	Cleared int `json:"cleared"`
	// Failed could not be changed. The others were all the same.
	Failed []Failure `json:"failed,omitempty"`
	Proof
	// Names has what the torrents that now have the tracker are called.
	Names map[lanternway.Key]string `json:"-"`
	// Detached has the keys of the torrents that are not to be published for the client, whose Port that is.
	Detached []lanternway.Key `json:"-"`
	Port     uint16           `json:"-"`

	settings settings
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
			r.Detached = append(r.Detached, t.Keys...)
			done, err := r.change(ctx, c, t, given, "")
			if err != nil {
				return r, err
			} else if done {
				r.Cleared++
			}
			continue
		case len(named) > 0 || !t.unread:
		case len(guessed) == 0 && len(t.trackers) > 0: // That tracker may be a private one.
			r.Unread++
			continue
		default:
			want, r.Waiting = unread(aliases)[0], r.Waiting+1
		}
		others := slices.DeleteFunc(slices.Concat(named, guessed), func(url string) bool { return url == want })
		isChanged := len(others) > 0 || !t.hasAlone(want, others)
		if isChanged {
			done, err := r.change(ctx, c, t, others, want)
			if err != nil {
				return r, err
			} else if !done {
				continue
			}
		}
		r.count(isChanged)
		r.Replaced += min(len(others), 1)
		r.expect(t, want, others, isChanged)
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
		if len(ours) == 0 {
			r.count(false)
		} else if done, err := r.change(ctx, c, t, ours, ""); err != nil {
			return r, err
		} else if done {
			r.count(true)
		}
	}
	return r, nil
}

func (r *Result) begin(ctx context.Context, c Client) (all []torrent, err error) {
	r.settings, err = c.settings(ctx)
	if err == nil {
		all, err = c.torrents(ctx)
	}
	r.Names, r.Port = map[lanternway.Key]string{}, r.settings.port
	return all, err
}

func (r *Result) count(changed bool) {
	if changed {
		r.Changed++
	} else {
		r.Unchanged++
	}
}

// change takes the old trackers off t and gives it the one that is wanted, if any. It reads them back, since a client
// may say that it has done what it has not. A torrent at which the client fails is noted, and is no error.
func (r *Result) change(ctx context.Context, c Client, t torrent, old []string, want string) (done bool, err error) {
	var now torrent
	err = replace(ctx, c, t, old, want)
	if err == nil {
		now, err = c.reread(ctx, t)
	}
	isAsWanted := len(now.trackersAt(old...)) == 0 && (want == "" || len(now.trackersAt(want)) > 0)
	if err == nil && !isAsWanted {
		if tr, ok := c.(*transmission); ok && tr.renameFile(ctx, t) {
			return r.change(ctx, c, now, now.trackersAt(old...), want)
		}
		err = fmt.Errorf("%w that it has changed the trackers, but has not; remove the torrent and add it anew", errDeclined)
	}
	if errors.Is(err, errDeclined) {
		r.Failed = append(r.Failed, Failure{t.Name, err.Error()})
		return false, nil
	}
	return err == nil, err
}

// hasAlone reports whether t has a tracker in a tier of its own, apart from those that are leaving.
func (t torrent) hasAlone(url string, leaving []string) bool {
	tier, known := t.tiers[url]
	isRival := func(other string) bool {
		return other != url && t.tiers[other] == tier && !slices.Contains(leaving, other)
	}
	return slices.Contains(t.trackers, url) && !(known && slices.ContainsFunc(t.trackers, isRival))
}

// replace adds the new URL first, so that a call which is cut short leaves the torrent with one. But Transmission 4.0
// refuses a URL that differs from another only in its query, so such twins go before. So does the URL itself, if it has
// to move to a tier of its own.
func replace(ctx context.Context, c Client, t torrent, old []string, want string) error {
	if want == "" || t.hasAlone(want, old) {
		return remove(ctx, c, t, old)
	}
	twins := t.trackersAt(want)
	var others []string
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
