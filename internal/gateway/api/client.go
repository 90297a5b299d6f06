package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/usertext"
)

// A Client calls one node. It is safe for concurrent use.
//
// A call that the node refuses fails with a [*Problem], and still returns its
// Report. A call that the node does not answer fails with [ErrNoNode].
type Client struct {
	// URL is where the node answers, such as http://127.0.0.1:7400.
	URL string
	// Token is what a node on another machine asks for.
	Token string
	HTTP  *http.Client
	// Verify has lookups give only what owners have signed. A false record then fails the call with [ErrNoNode].
	Verify bool
	// WhileStarting, if set, is called in place of failing with [ErrStarting], and the call is then made again. The node
	// holds each for some seconds, and has done nothing with it. Health checks, watches and lists of lookups still fail.
	WhileStarting func()

	// nodeAhead is by how many nanoseconds the node's clock is ahead of ours.
	nodeAhead atomic.Int64
	network   atomic.Pointer[network.ID]
}

// A Query is a [lanternway.Query] for a Client.
type Query struct {
	Limit   int
	Cursor  string
	Early   func(Early)
	Explain bool
	Passive bool
	Online  bool
	Enough  int
}

// How long a client waits before it takes the node for hung. The node ends a
// lookup within 10 seconds and a publish within 60.
const (
	readWait    = startWait + 20*time.Second
	publishWait = startWait + 70*time.Second
)

const maxRedirects = 10

// NewClient returns a client for the node at a URL, or at host:port. The URL may have ?token= at its end.
func NewClient(at string) *Client {
	at = usertext.Clean(at)
	if !strings.Contains(at, "://") {
		at = localURL(at)
	}
	at, query, _ := strings.Cut(at, "?")
	values, _ := url.ParseQuery(query) // Only the token matters.
	// The zero Transport takes no proxy from the environment, as suits loopback.
	transport := &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 30 * time.Second}
	return &Client{
		URL: strings.TrimSuffix(at, "/"), Token: values.Get("token"),
		HTTP: &http.Client{Transport: transport, CheckRedirect: keepMethod},
	}
}

// keepMethod refuses a redirect that makes a GET of another call, since the answer to a lookup would pass for that call's.
func keepMethod(r *http.Request, before []*http.Request) error {
	if r.Method != before[0].Method || len(before) >= maxRedirects {
		return fmt.Errorf("it redirects to %s://%s, which may be the node's address", r.URL.Scheme, r.URL.Host)
	}
	return nil
}

// Provide publishes that the node has key, and waits until that is saved.
func (c *Client) Provide(ctx context.Context, key lanternway.Key, offer Offer) (Saved, error) {
	return call[Saved](ctx, c, request{method: http.MethodPut, path: providersOf(key), body: offer})
}

// Withdraw ends the node's record for key, and waits until that is saved.
func (c *Client) Withdraw(ctx context.Context, key lanternway.Key) (Saved, error) {
	return call[Saved](ctx, c, request{method: http.MethodDelete, path: providersOf(key)})
}

// Entrust has the node publish a batch in the background, and waits only until it is on disk.
func (c *Client) Entrust(ctx context.Context, batch Batch) (Progress, error) {
	return call[Progress](ctx, c, request{method: http.MethodPost, path: "/v1/batch", body: batch})
}

// Progress returns the state of up to MaxBatch keys.
func (c *Client) Progress(ctx context.Context, keys []lanternway.Key) (Progress, error) {
	return call[Progress](ctx, c, request{method: http.MethodPost, path: "/v1/batch/progress", body: Batch{Keys: keys}})
}

// Find returns the records of those who provide key.
func (c *Client) Find(ctx context.Context, key lanternway.Key, q Query) (Answer, error) {
	return c.lookUp(ctx, q.request(providersOf(key)), recordKeys(key))
}

// FindContent is Find for all the keys of one thing, such as a hybrid torrent.
func (c *Client) FindContent(ctx context.Context, keys []lanternway.Key, q Query) (Answer, error) {
	r := q.request("/v1/providers/" + url.PathEscape(Spell(keys)))
	r.lookups = len(keys)
	return c.lookUp(ctx, r, recordKeys(keys...))
}

// Spell returns text that stands for keys in a request. If there are several, they must be info hashes.
func Spell(keys []lanternway.Key) string {
	if len(keys) == 1 {
		return keys[0].String()
	}
	return "magnet:?xt=urn:btih:" + strings.Join(each(keys, lanternway.Key.String), "&xt=urn:btih:")
}

// FindPeer returns a peer's address record.
func (c *Client) FindPeer(ctx context.Context, key lanternway.PeerKey, q Query) (Answer, error) {
	return c.lookUp(ctx, q.request("/v1/peers/"+key.String()), []record.Key{record.AddressOf(key)})
}

// lookUp checks expiry once more. The node does so last of all, but it can be held up between that and its write, and
// its reply can wait in a socket.
func (c *Client) lookUp(ctx context.Context, r request, keys []record.Key) (Answer, error) {
	if early := r.early; early != nil {
		r.early = func(record Early) {
			if c.verifyOne(ctx, keys, &record.Record) == nil && record.Expires.After(c.now()) {
				early(record)
			}
		}
	}
	// An owner who drops out may have renewed its record, so it is asked for once more.
	for again := false; ; again = true {
		answer, err := call[Answer](ctx, c, r)
		if err = c.verify(ctx, keys, answer.Records, err); errors.Is(err, ErrNoNode) {
			return Answer{}, err
		}
		dropped := false
		if err == nil {
			dropped, err = answer.dropExpired(c.now())
		}
		if !dropped || again {
			return answer, err
		}
		if r.early != nil {
			r.early = func(Early) {} // The caller has had those.
		}
	}
}

// Status returns how the node is doing.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, request{method: http.MethodGet, path: "/v1/status?check=false"})
}

// Diagnose is Status with a test of the node's lookups, which may take three seconds.
func (c *Client) Diagnose(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, request{method: http.MethodGet, path: "/v1/status"})
}

// Table returns the node's routing table.
func (c *Client) Table(ctx context.Context) (Table, error) {
	return call[Table](ctx, c, request{method: http.MethodGet, path: "/v1/table"})
}

type request struct {
	method, path string
	body         any
	early        func(Early)
	// lookups is how many the node makes for it, if that is more than one. Earlier releases make one after another.
	lookups int
}

func providersOf(key lanternway.Key) string { return "/v1/providers/" + key.String() }

func (q Query) request(path string) request {
	values := url.Values{}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	if q.Cursor != "" {
		values.Set("cursor", q.Cursor)
	}
	if q.Early != nil {
		values.Set("early", "true")
	}
	if q.Online {
		values.Set("online", "true")
	}
	if q.Enough != 0 {
		values.Set("enough", strconv.Itoa(q.Enough))
	}
	if q.Explain {
		values.Set("explain", "true")
	}
	if q.Passive {
		values.Set("passive", "true")
	}
	return request{method: http.MethodGet, path: path + "?" + values.Encode(), early: q.Early}
}

func call[Reply any](ctx context.Context, c *Client, r request) (Reply, error) {
	for {
		reply, err := callOnce[Reply](ctx, c, r)
		if c.WhileStarting == nil || !errors.Is(err, ErrStarting) {
			return reply, err
		}
		c.WhileStarting()
	}
}

func callOnce[Reply any](ctx context.Context, c *Client, r request) (reply Reply, err error) {
	wait := publishWait
	if r.method == http.MethodGet {
		wait = max(readWait, time.Duration(r.lookups+1)*lastLookupWait)
	}
	limited, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var body []byte
	if r.body != nil {
		if body, err = json.Marshal(r.body); err != nil {
			return reply, invalid("%w", err)
		}
	}
	err = c.exchange(ctx, limited, r.method, r.path, bytes.NewReader(body), func(response *http.Response) error {
		return read(response, &reply, r.early)
	})
	return reply, err
}

// exchange makes a request, and has take read the response. limited ends with ctx, or if the node has hung.
func (c *Client) exchange(
	ctx, limited context.Context, method, path string, body io.Reader, take func(*http.Response) error,
) error {
	req, err := http.NewRequestWithContext(limited, method, c.URL+path, body)
	if err != nil {
		// It is not shown, as it may have a token.
		return invalid("the node's URL is not one like http://%s", DefaultAddr)
	}
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	sent := time.Now()
	response, err := c.HTTP.Do(req)
	if err == nil {
		c.learnTime(response, sent)
		c.learnNetwork(response)
		defer response.Body.Close()
		err = take(response)
	}
	if _, answered := errors.AsType[*Problem](err); answered || err == nil {
		c.dropExpiredFrom(err)
		return err
	}
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w at %s://%s: %w", ErrNoNode, req.URL.Scheme, req.URL.Host, err)
}

// read passes on the early records of a response, and decodes its last document.
func read(response *http.Response, reply any, early func(Early)) error {
	if !strings.HasSuffix(response.Header.Get("Content-Type"), "json") {
		return fmt.Errorf("some other program answers %q", response.Status)
	}
	for documents := json.NewDecoder(response.Body); ; {
		var document json.RawMessage
		var problem Problem
		if err := documents.Decode(&document); err != nil {
			return err
		}
		_ = json.Unmarshal(document, &problem) // Whatever fits is enough to tell the documents apart.

		if early != nil && problem.Type == "" && !problem.Settled {
			var record Early
			if err := json.Unmarshal(document, &record); err != nil {
				return err
			}
			early(record)
			continue
		}
		_, _ = io.Copy(io.Discard, response.Body) // So that the connection can be used again.
		switch err := json.Unmarshal(document, reply); {
		case problem.Type != "":
			return &problem
		case response.StatusCode/100 != 2, err == nil && !isANodes(reply):
			return fmt.Errorf("some other program answers %q", response.Status)
		default:
			return err
		}
	}
}

// isANodes reports whether a reply has what every node puts in it. Any other JSON would pass for an empty one.
func isANodes(reply any) bool {
	switch r := reply.(type) {
	case *Saved:
		return len(r.Signed) > 0
	case *Progress:
		return r.Publications != nil
	case *Published:
		return r.Publications != nil
	case *Answer:
		return r.Settled
	case *Status:
		return r.Peer != lanternway.PeerKey{}
	case *Blocks:
		return r.Blocks != nil
	case *Blocked:
		return r.Peers != nil
	case *Forgotten:
		return r.Peer != lanternway.PeerKey{}
	case *Followed:
		return r.Lists != nil
	case *FollowedList:
		return r.Label != ""
	case *Members:
		return r.Members != nil
	case *Joined:
		return r.Network != ""
	case *Missing:
		return r.Peers != nil
	case *Pointer:
		return len(r.Signed) > 0
	case *Pointers:
		return r.Pointers != nil
	case *Health:
		return r.Code != ""
	case *Invitation:
		return r.Link != ""
	}
	return true
}
