package torrent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
)

const (
	// sessionHeader has a token that Transmission hands out with a 409, and wants back in each call.
	// It takes a new one every hour.
	sessionHeader = "X-Transmission-Session-Id"
	// versionHeader comes with that 409 since version 4.1, which speaks JSON-RPC 2.0 and has deprecated the older calls.
	versionHeader = "X-Transmission-Rpc-Version"
	// listsSince is the version of the RPC that takes a torrent's trackers as one list, and deprecates the other ways.
	listsSince = 17
)

// webPage matches what a browser shows in place of the path for calls, which is beside it.
var webPage = regexp.MustCompile(`(?:/web(?:/|/index\.html)?|/rpc/|(/transmission)/?)$`)

type transmission struct {
	rpc, session          string
	isJSONRPC, takesLists bool
	http                  *http.Client
	// isLocal says that it is on this machine. files are those in its folder of torrents, once they are needed.
	isLocal bool
	files   map[lanternway.Key]string
}

// Transmission returns the Transmission whose remote access is at r.
func Transmission(r Remote) Client {
	at := r.URL
	if at.Path == "" || at.Path == "/" {
		at.Path = "/transmission/rpc"
	}
	at.Path = webPage.ReplaceAllString(at.Path, "$1/rpc")
	return &transmission{rpc: at.String(), http: r.http(), isLocal: door.IsLoopback(at.Hostname())}
}

func (c *transmission) settings(ctx context.Context) (settings, error) {
	var session struct {
		PeerPort   uint16
		RPCVersion int
	}
	err := c.call(ctx, "session-get", map[string]any{}, &session)
	c.takesLists = c.isJSONRPC || session.RPCVersion >= listsSince
	return settings{port: session.PeerPort}, err
}

// A listed torrent has whichever fields were asked for.
type listed struct {
	HashString, Name        string
	TorrentFile             string
	IsPrivate               bool
	MetadataPercentComplete float64
	Status                  int
	Trackers                []listedTracker
	TrackerStats            []struct{ Announce, LastAnnounceResult string }
}

type listedTracker struct {
	ID       int
	Tier     *int
	Announce string
}

func (l listed) state() state {
	const stopped, downloading, seeding = 0, 4, 6
	switch l.Status {
	case stopped:
		return paused
	case downloading, seeding:
		return running
	}
	return queued
}

func (c *transmission) states(ctx context.Context) (map[string]state, error) {
	list, err := c.get(ctx, map[string]any{"fields": []string{"hashString", "status"}})
	states := map[string]state{}
	for _, l := range list {
		states[l.HashString] = l.state()
	}
	return states, err
}

func (c *transmission) get(ctx context.Context, arguments map[string]any) ([]listed, error) {
	var reply struct{ Torrents []listed }
	err := c.call(ctx, "torrent-get", arguments, &reply)
	return reply.Torrents, err
}

func (c *transmission) torrents(ctx context.Context) (all []torrent, err error) {
	fields := []string{"hashString", "name", "isPrivate", "metadataPercentComplete", "status", "trackers"}
	list, err := c.get(ctx, map[string]any{"fields": fields})
	for _, l := range list {
		t := torrent{id: l.HashString, unread: l.MetadataPercentComplete < 1, state: l.state()}
		t.File = File{Name: l.Name, Keys: keysOf(l.HashString), Private: l.IsPrivate}
		all = append(all, l.trackersInto(t))
	}
	return all, err
}

func (l listed) trackersInto(t torrent) torrent {
	t.trackers = nil
	for i, tr := range l.Trackers {
		t.addTracker(tr.Announce, *cmp.Or(tr.Tier, &i), "")
	}
	for _, stats := range l.TrackerStats {
		if slices.Contains(t.trackers, stats.Announce) {
			t.heard[stats.Announce] = stats.LastAnnounceResult
		}
	}
	return t
}

// current returns what t's trackers are now. Their numbers change whenever any of them does.
func (c *transmission) current(ctx context.Context, t torrent) (listed, error) {
	list, err := c.get(ctx, map[string]any{"ids": []string{t.id}, "fields": []string{"trackers", "trackerStats"}})
	if err != nil || len(list) == 0 {
		return listed{}, cmp.Or(err, fmt.Errorf("%w that it no longer has the torrent", errDeclined))
	}
	return list[0], nil
}

func (c *transmission) reread(ctx context.Context, t torrent) (torrent, error) {
	l, err := c.current(ctx, t)
	return l.trackersInto(t), err
}

func (c *transmission) add(ctx context.Context, t torrent, announceURL string) error {
	if !c.takesLists {
		return c.set(ctx, t, "trackerAdd", []string{announceURL})
	}
	now, err := c.reread(ctx, t)
	if err != nil {
		return err
	}
	return c.set(ctx, t, "trackerList", strings.TrimSpace(now.trackerList("")+"\n\n"+announceURL))
}

func (c *transmission) remove(ctx context.Context, t torrent, announceURL string) error {
	l, err := c.current(ctx, t)
	switch at := slices.IndexFunc(l.Trackers, func(tr listedTracker) bool { return tr.Announce == announceURL }); {
	case at < 0:
		return err
	case c.takesLists:
		return c.set(ctx, t, "trackerList", l.trackersInto(t).trackerList(announceURL))
	default:
		return c.set(ctx, t, "trackerRemove", []int{l.Trackers[at].ID})
	}
}

// trackerList returns t's trackers but one, each on a line, with an empty line between tiers.
func (t torrent) trackerList(without string) string {
	urls := slices.DeleteFunc(slices.Clone(t.trackers), func(url string) bool { return url == without })
	slices.SortStableFunc(urls, func(a, b string) int { return cmp.Compare(t.tiers[a], t.tiers[b]) })
	var lines []string
	for i, url := range urls {
		if i > 0 && t.tiers[url] != t.tiers[urls[i-1]] {
			lines = append(lines, "")
		}
		lines = append(lines, url)
	}
	return strings.Join(lines, "\n")
}

func (c *transmission) set(ctx context.Context, t torrent, field string, value any) error {
	return c.call(ctx, "torrent-set", map[string]any{"ids": []string{t.id}, field: value}, nil)
}

func (c *transmission) announce(ctx context.Context, t torrent) error {
	return c.call(ctx, "torrent-reannounce", map[string]any{"ids": []string{t.id}}, nil)
}

// call takes the names of the older RPC. The fields of results match a name whatever stands between its words.
func (c *transmission) call(ctx context.Context, method string, arguments map[string]any, results any) error {
	response, err := c.post(ctx, method, arguments)
	if err == nil && response.StatusCode == http.StatusConflict {
		response.Body.Close()
		c.session, c.isJSONRPC = response.Header.Get(sessionHeader), response.Header.Get(versionHeader) != ""
		response, err = c.post(ctx, method, arguments)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct {
		Result, Arguments json.RawMessage
		Error             *struct {
			Message string
			Data    struct {
				Detail string `json:"error_string"`
			}
		}
	}
	if err := readReply(response, &reply); err != nil {
		return err
	}
	switch {
	case reply.Error != nil:
		return fmt.Errorf("%w %q to %s", errDeclined, cmp.Or(reply.Error.Data.Detail, reply.Error.Message), method)
	case c.isJSONRPC:
		reply.Arguments = reply.Result
	case string(reply.Result) != `"success"`:
		return fmt.Errorf("%w %+.200q to %s", errDeclined, strings.Trim(string(reply.Result), `"`), method)
	}
	if results == nil {
		return nil
	}
	return json.Unmarshal(fieldName.ReplaceAllFunc(reply.Arguments, joinWords), results)
}

var (
	// fieldName matches one of several words. In JSON no text can have a quote that is not escaped.
	fieldName = regexp.MustCompile(`[{,]\s*"[a-z]+([-_][a-z]+)+"\s*:`)
	wordStart = regexp.MustCompile(`-|\B[A-Z]`)
)

func joinWords(name []byte) []byte {
	return bytes.ReplaceAll(bytes.ReplaceAll(name, []byte("-"), nil), []byte("_"), nil)
}

func snakeCase(name string) string {
	return wordStart.ReplaceAllStringFunc(name, func(start string) string {
		return "_" + strings.ToLower(strings.Trim(start, "-"))
	})
}

func (c *transmission) request(method string, arguments map[string]any) map[string]any {
	if !c.isJSONRPC {
		return map[string]any{"method": method, "arguments": arguments}
	}
	params := map[string]any{}
	for name, value := range arguments {
		if fields, ok := value.([]string); ok && name == "fields" {
			value = strings.Fields(snakeCase(strings.Join(fields, " ")))
		}
		params[snakeCase(name)] = value
	}
	return map[string]any{"jsonrpc": "2.0", "id": 1, "method": snakeCase(method), "params": params}
}

func (c *transmission) post(ctx context.Context, method string, arguments map[string]any) (*http.Response, error) {
	body, _ := json.Marshal(c.request(method, arguments)) // Plain data cannot fail.
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, c.rpc, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	r.Header.Set(sessionHeader, c.session)
	return send(c.http, r)
}
