package torrent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

type qBittorrent struct {
	at url.URL
	// user goes into the login form. basic goes with every call, for a proxy or for version 5.2 and later.
	user, basic *url.Userinfo
	apiKey      string
	http        *http.Client
}

// apiKey matches one of qBittorrent's, which may stand in the place of a password.
var apiKey = regexp.MustCompile(`^qbt_[[:alnum:]]{28}$`)

// QBittorrent returns the qBittorrent whose Web UI is at r.
func QBittorrent(r Remote) Client {
	q := &qBittorrent{at: r.URL, user: r.URL.User, basic: cmp.Or(r.Proxy, r.URL.User), http: r.http()}
	q.at.User, q.at.Path = nil, strings.TrimSuffix(r.URL.Path, "index.html")
	if password, _ := q.user.Password(); apiKey.MatchString(password) {
		q.user, q.basic, q.apiKey = nil, r.Proxy, password
	}
	return q
}

func (q *qBittorrent) settings(ctx context.Context) (s settings, err error) {
	if q.user != nil {
		// Before version 5.2 a wrong password gets a 200, and the next call is refused.
		password, _ := q.user.Password()
		form := url.Values{"username": {q.user.Username()}, "password": {password}}
		if err := q.call(ctx, "auth/login", form, nil); err != nil {
			return s, err
		}
	}
	p := struct {
		Port     uint16 `json:"listen_port"`
		AllTiers bool   `json:"announce_to_all_tiers"`
		// Proxy is a number before version 4.6, and then a name.
		Proxy           any    `json:"proxy_type"`
		ProxiesTorrents bool   `json:"proxy_bittorrent"`
		Filters         bool   `json:"ip_filter_enabled"`
		Banned          string `json:"banned_IPs"`
		FiltersTrackers bool   `json:"ip_filter_trackers"`
		Interface       string `json:"current_network_interface"`
		Address         string `json:"current_interface_address"`
	}{AllTiers: true, ProxiesTorrents: true}
	err = q.call(ctx, "app/preferences", nil, &p)
	s.port = p.Port
	if !p.AllTiers {
		s.firstTierOnly = `"Always announce to all tiers" under Options, Advanced`
	}
	if p.ProxiesTorrents && !slices.Contains([]any{nil, "None", 0.0, -1.0}, p.Proxy) {
		s.suspects = append(s.suspects, `It sends its announces to the "Proxy Server" under Options, Connection.`)
	}
	if p.FiltersTrackers && (p.Filters || p.Banned != "") {
		s.suspects = append(s.suspects, `Its IP filter has "Apply to trackers" on under Options, Connection.`)
	}
	if p.Interface+p.Address != "" {
		s.suspects = append(s.suspects, `It is bound to one "Network interface" or address under Options, Advanced.`)
	}
	return s, err
}

type qbTracker struct {
	URL, Msg string
	// Tier is negative for its DHT, peer exchange and local discovery.
	Tier int
}

func (t *torrent) setTrackers(trackers []qbTracker) {
	t.trackers = nil
	for _, tr := range trackers {
		if tr.Tier >= 0 {
			t.addTracker(tr.URL, tr.Tier, tr.Msg)
		}
	}
}

func (q *qBittorrent) torrents(ctx context.Context) (all []torrent, err error) {
	var listed []struct {
		Hash, Name, State string
		V1                string `json:"infohash_v1"`
		V2                string `json:"infohash_v2"`
		// Version 5 says the rest too. An older one is asked about each torrent.
		Private     *bool
		HasMetadata *bool `json:"has_metadata"`
		Trackers    []qbTracker
	}
	if err := q.call(ctx, "torrents/info", url.Values{"includeTrackers": {"true"}}, &listed); err != nil {
		return nil, err
	}
	for _, l := range listed {
		t := torrent{id: l.Hash, File: File{Name: l.Name, Keys: keysOf(l.V1, l.V2)}, state: qbState(l.State)}
		var err error
		switch {
		case l.Private != nil:
			t.Private = *l.Private
		case l.HasMetadata != nil && !*l.HasMetadata:
			t.unread = true
		default:
			err = q.inspect(ctx, &t)
		}
		t.setTrackers(l.Trackers)
		if err == nil && l.Trackers == nil {
			t, err = q.reread(ctx, t)
		}
		if err == nil {
			all = append(all, t)
		} else if !errors.Is(err, errDeclined) { // That one has just been removed.
			return nil, err
		}
	}
	return all, nil
}

func (q *qBittorrent) states(ctx context.Context) (map[string]state, error) {
	var listed []struct{ Hash, State string }
	err := q.call(ctx, "torrents/info", nil, &listed)
	states := map[string]state{}
	for _, l := range listed {
		states[l.Hash] = qbState(l.State)
	}
	return states, err
}

func qbState(name string) state {
	has := func(part string) bool { return strings.Contains(strings.ToLower(name), part) }
	switch {
	case slices.ContainsFunc([]string{"queued", "checking", "moving", "allocating"}, has):
		return queued
	case slices.ContainsFunc([]string{"loading", "stalled", "forced", "metadl"}, has):
		return running
	}
	return paused
}

// inspect finds out whether t is private.
func (q *qBittorrent) inspect(ctx context.Context, t *torrent) error {
	var properties struct {
		Private    *bool
		Deprecated *bool `json:"is_private"`
		Pieces     int   `json:"pieces_num"`
	}
	if err := q.call(ctx, "torrents/properties", url.Values{"hash": {t.id}}, &properties); err != nil {
		return err
	}
	t.unread = properties.Pieces <= 0
	if private := cmp.Or(properties.Private, properties.Deprecated); private != nil {
		t.Private = *private
	} else if !t.unread {
		return errors.New("this qBittorrent does not say which torrents are private, as version 4.5.2 and later do")
	}
	return nil
}

func (q *qBittorrent) reread(ctx context.Context, t torrent) (torrent, error) {
	var trackers []qbTracker
	err := q.call(ctx, "torrents/trackers", url.Values{"hash": {t.id}}, &trackers)
	t.setTrackers(trackers)
	return t, err
}

func (q *qBittorrent) add(ctx context.Context, t torrent, announceURL string) error {
	// Each empty line in a list of trackers begins the next tier.
	last := slices.Max(slices.AppendSeq([]int{-1}, maps.Values(t.tiers)))
	form := url.Values{"hash": {t.id}, "urls": {strings.Repeat("\n", last+1) + announceURL}}
	return q.call(ctx, "torrents/addTrackers", form, nil)
}

func (q *qBittorrent) remove(ctx context.Context, t torrent, announceURL string) error {
	return q.call(ctx, "torrents/removeTrackers", url.Values{"hash": {t.id}, "urls": {announceURL}}, nil)
}

func (q *qBittorrent) announce(ctx context.Context, t torrent) error {
	return q.call(ctx, "torrents/reannounce", url.Values{"hashes": {t.id}}, nil)
}

func (q *qBittorrent) call(ctx context.Context, method string, form url.Values, reply any) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, q.at.JoinPath("api/v2", method).String(), strings.NewReader(form.Encode()))
	if err != nil {
		return err
	}
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	setLogin(r, q.basic)
	if q.apiKey != "" && q.basic == nil {
		r.Header.Set("Authorization", "Bearer "+q.apiKey)
	} else if q.apiKey != "" {
		r.Header.Set("X-API-Key", q.apiKey)
	}
	response, err := send(q.http, r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return readReply(response, reply)
}
