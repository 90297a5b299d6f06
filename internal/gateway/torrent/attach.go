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
	"slices"
	"time"

	"github.com/lanternway/lanternway"
)

// A Client is a running BitTorrent program, by way of its remote control.
type Client interface {
	torrents(context.Context) ([]torrent, error)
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
	// Names has what the torrents that now have the tracker are called.
	Names map[lanternway.Key]string `json:"-"`
	// Detached has the keys of the torrents that have lost the tracker.
	Detached []lanternway.Key `json:"-"`
}

// Attach makes announceURL a tracker of each public torrent in c. The aliases are other URLs of the same
// tracker, which it replaces. A torrent that has one was meant for this tracker, even if it is private.
func Attach(ctx context.Context, c Client, announceURL string, aliases []string) (r Result, err error) {
	all, err := c.torrents(ctx)
	if err != nil {
		return r, err
	}
	r.Names = map[lanternway.Key]string{}
	for _, t := range all {
		has := len(t.trackersAt(announceURL)) > 0
		others := slices.DeleteFunc(t.trackersAt(aliases...), func(url string) bool { return url == announceURL })
		switch meant := has || len(others) > 0; {
		case !meant && t.Private:
			r.Private++
			continue
		case !meant && t.unread && len(t.trackers) > 0: // A private torrent always has a tracker.
			r.Unread++
			continue
		case !has:
			if err := c.add(ctx, t, announceURL); err != nil {
				return r, err
			}
		}
		if err := r.remove(ctx, c, t, others, !has); err != nil {
			return r, err
		}
		r.Replaced += min(len(others), 1)
		for _, key := range t.Keys {
			r.Names[key] = t.Name
		}
	}
	return r, nil
}

// Detach takes the trackers at urls off each public torrent in c.
func Detach(ctx context.Context, c Client, urls []string) (r Result, err error) {
	all, err := c.torrents(ctx)
	if err != nil {
		return r, err
	}
	for _, t := range all {
		if t.Private {
			r.Private++
			continue
		}
		ours := t.trackersAt(urls...)
		if err := r.remove(ctx, c, t, ours, false); err != nil {
			return r, err
		}
		if len(ours) > 0 {
			r.Detached = append(r.Detached, t.Keys...)
		}
	}
	return r, nil
}

// remove takes trackers off t, and counts it.
func (r *Result) remove(ctx context.Context, c Client, t torrent, trackers []string, changed bool) error {
	for _, tr := range trackers {
		if err := c.remove(ctx, t, tr); err != nil {
			return err
		}
	}
	if changed || len(trackers) > 0 {
		r.Changed++
	} else {
		r.Unchanged++
	}
	return nil
}

func (t torrent) trackersAt(urls ...string) []string {
	return slices.DeleteFunc(slices.Clone(t.trackers), func(url string) bool { return !slices.Contains(urls, url) })
}

// newHTTP takes no proxy from the environment, since a password goes with each call.
func newHTTP() *http.Client {
	jar, _ := cookiejar.New(nil) // It has no options to fail on.
	return &http.Client{Transport: new(http.Transport), Jar: jar, Timeout: time.Minute}
}

// readReply decodes a response's JSON into reply, unless that is nil.
func readReply(response *http.Response, reply any) error {
	body, err := io.ReadAll(response.Body)
	at := url.URL{Scheme: response.Request.URL.Scheme, Host: response.Request.URL.Host, Path: response.Request.URL.Path}
	switch status := response.StatusCode; {
	case err != nil:
		return err
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return ErrLogin
	case status/100 != 2:
		return fmt.Errorf("%v answers %q", &at, response.Status)
	case reply != nil && json.Unmarshal(body, reply) != nil:
		return fmt.Errorf("some other program answers at %v", &at)
	}
	return nil
}
