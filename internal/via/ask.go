package via

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/host/proxy"
	"github.com/lanternway/lanternway/internal/host/udp"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxReply is more than a page of the longest records takes, unconfirmed and with all of their addresses.
	maxReply = 512 << 10
	// busyGap is about how long a client waits before it asks a busy gateway again.
	busyGap = 400 * time.Millisecond
)

var (
	errBusy      = errors.New("it is too busy")
	errUnsettled = errors.New("it could not settle the lookup")
	// errLied is for what no honest gateway of the network can have sent.
	errLied = errors.New("it has sent false records, or belongs to another network")
	// errForeign leaves a page unsettled, since the user may have meant that gateway to be the honest one.
	errForeign = errors.New("it belongs to another network")
)

// A testimony is a gateway's reply, once its records are verified.
type testimony struct {
	// err is why it is not settled, and reason is the gateway's own word for that.
	err    error
	reason lookup.Reason
	// listed are the records that it has called live, in its order, and ended are the others.
	listed, ended []record.Record
	// ahead are those of them that are dated too far ahead of our clock to be taken.
	ahead []record.Record
	more  bool
}

// ask puts q to one gateway, until ctx ends.
func (c *Client) ask(ctx context.Context, gateway string, q Question) testimony {
	for wasBusy := false; ; wasBusy = true {
		reply, err := c.fetch(ctx, strings.TrimSuffix(gateway, "/")+Path+q.String())
		if err == nil {
			return examine(reply, q, c.verify)
		}
		if wasBusy && ctx.Err() != nil {
			err = errBusy // A gateway holds its refusals back, so the time mostly ends during one.
		}
		if !errors.Is(err, errBusy) {
			return testimony{err: err}
		}
		select {
		case <-ctx.Done():
			return testimony{err: err}
		case <-time.After(busyGap/2 + rand.N(busyGap)):
		}
	}
}

func (c *Client) fetch(ctx context.Context, at string) (reply Reply, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, at, http.NoBody)
	if err != nil {
		return reply, err
	}
	request.Header.Set("User-Agent", "lanternway")
	response, err := c.http.Do(request)
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(io.LimitReader(response.Body, maxReply))
	}
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return reply, errors.New("it has not answered in time")
	case err != nil:
		return reply, err
	}
	// Its "not found" has no signature that would give it away.
	if id := response.Header.Get(NetworkHeader); id != "" && id != c.rules.ID().String() {
		return reply, errForeign
	}
	return readReply(response.StatusCode, body)
}

func readReply(status int, body []byte) (reply Reply, err error) {
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		return reply, errBusy
	}
	isAnswer := status == http.StatusOK || status == http.StatusNotFound
	err = json.Unmarshal(body, &reply)
	isExplained := isAnswer || reply.Reason != ""
	if err != nil || reply.Settled != isAnswer || !isExplained {
		return Reply{}, fmt.Errorf("its answer, with the status %d, is not a gateway's", status)
	}
	return reply, nil
}

// examine verifies all that a reply has.
func examine(reply Reply, q Question, verify func(record.Record) error) (t testimony) {
	listed := slices.Concat(reply.Records, reply.Unconfirmed)
	if len(listed) > PageSize || len(reply.Ended) > PageSize {
		return testimony{err: errLied}
	}
	for i, signed := range slices.Concat(listed, reply.Ended) {
		r, err := record.Parse(string(signed.Signed))
		if err != nil || !q.admits(r, i < len(listed)) {
			return testimony{err: errLied}
		}
		switch err := verify(r); {
		case errors.Is(err, record.ErrFuture):
			t.ahead = append(t.ahead, r)
		case err != nil:
			return testimony{err: errLied}
		}
		if i < len(listed) {
			t.listed = append(t.listed, r)
		} else {
			t.ended = append(t.ended, r)
		}
	}
	t.more = reply.More
	for _, known := range lookup.Reasons() {
		if known.String() == reply.Reason {
			t.reason = known
		}
	}
	if !reply.Settled {
		t.err = errUnsettled
	}
	return t
}

// admits reports whether r can be part of an answer to q, as a live record or as one that has ended.
func (q Question) admits(r record.Record, live bool) bool {
	tag := r.Version().Owner
	switch {
	case r.Key() != q.Key:
		return false
	case len(q.Owners) > 0:
		return slices.Contains(q.Owners, tag)
	}
	return !live || q.rank(tag) > q.After
}

func (q Question) rank(owner record.Tag) uint64 { return wire.Page{Salt: q.Salt}.Rank(owner) }

// newHTTP returns a client that follows no redirect, and goes through the proxy that the environment names.
func newHTTP(device string) *http.Client {
	proxyFor := proxy.FromEnvironment()
	transport := &http.Transport{
		Proxy:       func(r *http.Request) (*url.URL, error) { return proxyFor(r.URL) },
		DialContext: new(net.Dialer).DialContext, ForceAttemptHTTP2: true, TLSHandshakeTimeout: 10 * time.Second,
		MaxIdleConnsPerHost: maxSearches, MaxConnsPerHost: maxSearches, IdleConnTimeout: 25 * time.Second,
		MaxResponseHeaderBytes: 16 << 10,
		// A connection whose network has gone would otherwise take every request for minutes.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 10 * time.Second, PingTimeout: 5 * time.Second},
	}
	if device != "" {
		transport.DialContext = udp.DialerOn(device)
	}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, CheckRedirect: stay}
}
