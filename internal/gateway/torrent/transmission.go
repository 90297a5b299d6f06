package torrent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
)

// sessionHeader has a token that Transmission hands out with a 409, and wants back in each call.
// It takes a new one every hour.
const sessionHeader = "X-Transmission-Session-Id"

// webPage matches what a browser shows in place of the path for calls, which is beside it.
var webPage = regexp.MustCompile(`(?:/web(?:/|/index\.html)?|/rpc/|(/transmission)/?)$`)

type transmission struct {
	rpc, session string
	http         *http.Client
}

// Transmission returns the Transmission whose remote access is at a URL, which may have a user and password.
func Transmission(at url.URL) Client {
	if at.Path == "" || at.Path == "/" {
		at.Path = "/transmission/rpc"
	}
	at.Path = webPage.ReplaceAllString(at.Path, "$1/rpc")
	return &transmission{rpc: at.String(), http: newHTTP()}
}

// A listing is the reply to torrent-get, with whichever fields were asked for.
type listing struct {
	Torrents []struct {
		HashString, Name        string
		IsPrivate               bool
		MetadataPercentComplete float64
		Trackers                []struct {
			ID       int
			Announce string
		}
	}
}

func (c *transmission) torrents(ctx context.Context) (all []torrent, err error) {
	var listed listing
	fields := []string{"hashString", "name", "isPrivate", "metadataPercentComplete", "trackers"}
	err = c.call(ctx, "torrent-get", map[string]any{"fields": fields}, &listed)
	for _, l := range listed.Torrents {
		t := torrent{id: l.HashString, File: File{Name: l.Name, Keys: keysOf(l.HashString), Private: l.IsPrivate}, unread: l.MetadataPercentComplete < 1}
		for _, tracker := range l.Trackers {
			t.trackers = append(t.trackers, tracker.Announce)
		}
		all = append(all, t)
	}
	return all, err
}

func (c *transmission) port(ctx context.Context) (uint16, error) {
	var session struct {
		Port uint16 `json:"peer-port"`
	}
	err := c.call(ctx, "session-get", map[string]any{}, &session)
	return session.Port, err
}

func (c *transmission) add(ctx context.Context, t torrent, announceURL string) error {
	return c.call(ctx, "torrent-set", map[string]any{"ids": []string{t.id}, "trackerAdd": []string{announceURL}}, nil)
}

// remove asks for the tracker's number first, since those change whenever a torrent's trackers do.
func (c *transmission) remove(ctx context.Context, t torrent, announceURL string) error {
	var listed listing
	err := c.call(ctx, "torrent-get", map[string]any{"ids": []string{t.id}, "fields": []string{"trackers"}}, &listed)
	for _, l := range listed.Torrents {
		for _, tracker := range l.Trackers {
			if tracker.Announce == announceURL {
				return c.call(ctx, "torrent-set", map[string]any{"ids": []string{t.id}, "trackerRemove": []int{tracker.ID}}, nil)
			}
		}
	}
	return err
}

func (c *transmission) call(ctx context.Context, method string, arguments map[string]any, results any) error {
	body, _ := json.Marshal(map[string]any{"method": method, "arguments": arguments}) // Plain data cannot fail.
	response, err := c.post(ctx, body)
	if err == nil && response.StatusCode == http.StatusConflict {
		response.Body.Close()
		c.session = response.Header.Get(sessionHeader)
		response, err = c.post(ctx, body)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply := struct {
		Result    string
		Arguments any
	}{Arguments: results}
	if err := readReply(response, &reply); err != nil {
		return err
	}
	if reply.Result != "success" {
		return fmt.Errorf("%s failed: %q", method, reply.Result)
	}
	return nil
}

func (c *transmission) post(ctx context.Context, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, c.rpc, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header.Set(sessionHeader, c.session)
	return send(c.http, r)
}
