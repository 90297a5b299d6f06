package torrent

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
)

type qBittorrent struct {
	at   url.URL
	user *url.Userinfo
	http *http.Client
}

// QBittorrent returns the qBittorrent whose Web UI is at a URL, which may have a user and password.
func QBittorrent(at url.URL) Client {
	q := &qBittorrent{at: at, user: at.User, http: newHTTP()}
	q.at.User, q.at.Path = nil, strings.TrimSuffix(at.Path, "index.html")
	return q
}

func (q *qBittorrent) torrents(ctx context.Context) ([]torrent, error) {
	if q.user != nil {
		// Before version 5.2 a wrong password gets a 200, and the next call is refused.
		password, _ := q.user.Password()
		if err := q.call(ctx, "auth/login", url.Values{"username": {q.user.Username()}, "password": {password}}, nil); err != nil {
			return nil, err
		}
	}
	var listed []struct {
		Hash, Name string
		V1         string `json:"infohash_v1"`
		V2         string `json:"infohash_v2"`
	}
	if err := q.call(ctx, "torrents/info", nil, &listed); err != nil {
		return nil, err
	}
	all := make([]torrent, len(listed))
	for i, l := range listed {
		all[i] = torrent{id: l.Hash, File: File{Name: l.Name, Keys: keysOf(l.V1, l.V2)}}
		if err := q.inspect(ctx, &all[i]); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (q *qBittorrent) port(ctx context.Context) (uint16, error) {
	var preferences struct {
		Port uint16 `json:"listen_port"`
	}
	err := q.call(ctx, "app/preferences", nil, &preferences)
	return preferences.Port, err
}

// inspect fills in what the list of torrents does not say.
func (q *qBittorrent) inspect(ctx context.Context, t *torrent) error {
	var properties struct {
		Private *bool `json:"is_private"`
		Pieces  int   `json:"pieces_num"`
	}
	if err := q.call(ctx, "torrents/properties", url.Values{"hash": {t.id}}, &properties); err != nil {
		return err
	}
	if properties.Private == nil {
		return errors.New("this qBittorrent does not say which torrents are private, as version 4.5.2 and later do")
	}
	t.Private, t.unread = *properties.Private, properties.Pieces <= 0

	var trackers []struct {
		URL  string
		Tier int
	}
	err := q.call(ctx, "torrents/trackers", url.Values{"hash": {t.id}}, &trackers)
	for _, tr := range trackers {
		if tr.Tier >= 0 { // The others stand for its DHT, peer exchange and local discovery.
			t.trackers, t.tiers = append(t.trackers, tr.URL), max(t.tiers, tr.Tier+1)
		}
	}
	return err
}

func (q *qBittorrent) add(ctx context.Context, t torrent, announceURL string) error {
	// Each empty line in a list of trackers begins the next tier.
	return q.call(ctx, "torrents/addTrackers", url.Values{"hash": {t.id}, "urls": {strings.Repeat("\n", t.tiers) + announceURL}}, nil)
}

func (q *qBittorrent) remove(ctx context.Context, t torrent, announceURL string) error {
	return q.call(ctx, "torrents/removeTrackers", url.Values{"hash": {t.id}, "urls": {announceURL}}, nil)
}

func (q *qBittorrent) call(ctx context.Context, method string, form url.Values, reply any) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, q.at.JoinPath("api/v2", method).String(), strings.NewReader(form.Encode()))
	if err != nil {
		return err
	}
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := send(q.http, r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return readReply(response, reply)
}
