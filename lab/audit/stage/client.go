//go:build linux

package stage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// A connection is not used twice, so the client never repeats a request by itself.
var client = &http.Client{Timeout: 70 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// reply is any document that the API answers with.
type reply struct {
	history.Record
	Records      []history.Record
	Unconfirmed  []history.Record
	Reason       string
	Receipts     []history.Receipt
	Next         string
	Total        int
	Settled      bool
	Status       int
	Cost         struct{ Packets int }
	Detail       string
	Findable     bool
	Steps        []struct{ Peer, Outcome string }
	Publications []history.Publication
}

// send makes a call and records it. Paused nodes are called like any other.
func (st *stage) send(ctx context.Context, c *history.Call) {
	if !st.admit(c) {
		return
	}
	for next := ""; ; {
		var err error
		if next, err = st.exchange(ctx, c, next); err != nil {
			c.Status, c.Problem = 0, err.Error()
		}
		c.Pages++
		if next == "" || c.Op != history.Browse && c.Op != history.Held || c.Pages == 100 {
			break
		}
	}
	c.End = st.now()
	if st.missed(c) {
		st.follow(ctx, c)
	}
}

// admit enters a call in the history. If its node is down, a lookup goes to another, and any other call is not made.
func (st *stage) admit(c *history.Call) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	const stride = 151 // A prime that does not divide the number of nodes.
	for tries := 0; !st.nodes[c.Node].ready; tries++ {
		if !c.Reads() || c.Draw == "newcomer" || c.Draw == "woken" || tries == len(st.nodes) {
			return false
		}
		c.Node = (c.Node + stride) % len(st.nodes)
	}
	c.ID, c.Start = len(st.history.Calls), st.now()
	st.history.Calls = append(st.history.Calls, c)
	return true
}

// exchange makes one request, and returns the cursor for the next.
func (st *stage) exchange(ctx context.Context, c *history.Call, cursor string) (string, error) {
	response, err := client.Do(request(ctx, c, cursor))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	c.Status = response.StatusCode
	if kind := response.Header.Get("Content-Type"); c.Status != http.StatusOK && c.Status != http.StatusAccepted && kind != "application/problem+json" {
		c.Malformed = "an error came as " + kind
	}
	for lines := json.NewDecoder(response.Body); ; {
		var r reply
		if err := lines.Decode(&r); err != nil {
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			return "", err
		}
		early := c.Early && r.Signed != nil && !r.Settled
		if r.Signed != nil {
			r.Records = []history.Record{r.Record}
		}
		for i, record := range r.Records {
			if c.Op == history.Held && slices.Equal(record.Addresses, hoarded) && i < len(r.Records)-1 {
				c.Omitted++ // The last on a page stays, to show where the cursor stood.
				continue
			}
			record.At, record.Page, record.Early = st.now(), c.Pages, early
			c.Records = append(c.Records, st.intern(record))
		}
		for _, record := range r.Unconfirmed {
			record.At, record.Page, record.Unconfirmed = st.now(), c.Pages, true
			c.Records = append(c.Records, st.intern(record))
		}
		if early {
			continue
		}
		r.conclude(c)
		return r.Next, nil
	}
}

// intern has equal records share their memory, or the collector would slow the wire down.
func (st *stage) intern(r history.Record) history.Record {
	stored, _ := st.records.LoadOrStore(string(r.Signed), r)
	if first := stored.(history.Record); first.Owner == r.Owner && slices.Equal(first.Addresses, r.Addresses) {
		r.Owner, r.Addresses, r.Signed = first.Owner, first.Addresses, first.Signed
	}
	return r
}

// conclude enters the last document of a page in its call.
func (r *reply) conclude(c *history.Call) {
	if r.Status != 0 {
		c.Status = r.Status
	}
	if c.Reads() && c.Status == http.StatusOK && !r.Settled {
		c.Malformed = "the answer is not settled"
	}
	c.Receipts, c.Total, c.Problem, c.Packets = r.Receipts, r.Total, r.Detail, c.Packets+r.Cost.Packets
	c.Reason = r.Reason
	if c.More, c.Findable = r.Next != "", r.Findable; c.Op == history.Own {
		c.Publications = r.Publications
	}
	for _, step := range r.Steps {
		if c.Writes() {
			c.Steps += fmt.Sprintf("%.4s:%s ", step.Peer, step.Outcome)
		} else if step.Outcome == "held" {
			c.Sources = append(c.Sources, step.Peer)
		}
	}
}

// hoarded are the addresses in each record of a hoard.
var hoarded = []string{longAddress("a"), longAddress("b"), longAddress("c")}

func longAddress(letter string) string {
	return "/dns/" + strings.Repeat(strings.Repeat(letter, 60)+".", 3) + "example/tcp/1"
}

func hoard(c *history.Call) string {
	keys := make([]string, 1000)
	for i := range keys {
		keys[i] = fmt.Sprintf("%s%04x", c.Key[:60], i)
	}
	body, _ := json.Marshal(map[string]any{"keys": keys, "addresses": hoarded})
	return string(body)
}

func request(ctx context.Context, c *history.Call, cursor string) *http.Request {
	method, path, body := http.MethodGet, "providers/"+c.Key, ""
	switch c.Op {
	case history.Provide:
		method, body = http.MethodPut, fmt.Sprintf(`{"addresses":[%q],"ttl_seconds":%v,"renew":%t}`, c.Address, c.TTL.Seconds(), c.Renew)
		if c.Batch {
			method, path, body = http.MethodPost, "batch", fmt.Sprintf(`{"keys":[%q],%s`, c.Key, body[1:])
		}
	case history.Hoard:
		method, path, body = http.MethodPost, "batch", hoard(c)
	case history.Own:
		path = "published?limit=1000"
	case history.Withdraw:
		method = http.MethodDelete
	case history.Locate:
		path = "peers/" + c.Key
	case history.Held:
		path = "held?limit=1000&cursor=" + url.QueryEscape(cursor)
	case history.Misuse:
		return misuse(ctx, c)
	}
	if c.Writes() && !c.Batch {
		path += "?explain=true"
	}
	if c.Reads() {
		path += fmt.Sprintf("?limit=%d&early=%t&online=%t&explain=%t&cursor=%s", c.Limit, c.Early, c.Online, c.Explain, url.QueryEscape(cursor))
	}
	return newRequest(ctx, c.Node, method, path, body)
}

func misuse(ctx context.Context, c *history.Call) *http.Request {
	body := map[string]string{"body": `{"addresses":["x"]}`, "short": `{"ttl_seconds":0.5}`, "long": `{"ttl_seconds":1e6}`}[c.Draw]
	r := newRequest(ctx, c.Node, http.MethodPut, "providers/"+c.Key, body)
	switch c.Draw {
	case "host":
		r.Host = "example.org"
	case "origin":
		r.Header.Set("Origin", "https://example.org")
	case "key":
		r.URL.Path += "0"
	case "limit":
		r.Method, r.URL.RawQuery = http.MethodGet, "limit=1001"
	}
	return r
}

func newRequest(ctx context.Context, n int, method, path, body string) *http.Request {
	r, err := http.NewRequestWithContext(ctx, method, "http://"+api(n)+"/v1/"+path, strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	return r
}

// statusOf returns a node's role and the codes of its diagnoses, or nothing if it does not answer.
func statusOf(ctx context.Context, n int) (role, codes string) {
	response, err := client.Do(newRequest(ctx, n, http.MethodGet, "status", ""))
	if err != nil {
		return "", ""
	}
	defer response.Body.Close()
	var status struct {
		Role      string
		Diagnosis []struct{ Code string }
	}
	_ = json.NewDecoder(response.Body).Decode(&status)
	for _, finding := range status.Diagnosis {
		codes += finding.Code + " "
	}
	return status.Role, codes
}

// missed notes what was saved, and reports whether a lookup lacks any of it. That is only a reason to ask again.
func (st *stage) missed(c *history.Call) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if c.Writes() && len(c.Records) == 1 {
		if st.expected[c.Key] == nil {
			st.expected[c.Key] = map[string]history.Record{}
		}
		if r := c.Records[0]; c.Op == history.Withdraw {
			delete(st.expected[c.Key], r.Owner)
		} else {
			st.expected[c.Key][r.Owner] = r
		}
	}
	if c.Op != history.Find || c.Status == http.StatusOK && len(c.Records) >= c.Limit {
		return false
	}
	for owner, r := range st.expected[c.Key] {
		if r.At < c.Start && time.Until(r.Expires) > time.Minute &&
			!slices.ContainsFunc(c.Records, func(got history.Record) bool { return got.Owner == owner && !got.Unconfirmed }) {
			return true
		}
	}
	return false
}

// follow asks another node for the key in 10 s, and so on for as long as something is missing.
func (st *stage) follow(ctx context.Context, c *history.Call) {
	due := max(c.Start+10*time.Second, st.now())
	if due > st.script.Length || st.setFollowing(c.Key, true) {
		return
	}
	st.sleepUntil(ctx, due)
	st.setFollowing(c.Key, false)
	st.send(ctx, &history.Call{Node: c.ID % len(st.nodes), Op: history.Find, Key: c.Key, Limit: 100, Draw: "again", Due: due})
}

func (st *stage) setFollowing(key string, following bool) (was bool) {
	st.mu.Lock()
	defer st.mu.Unlock()
	was, st.following[key] = st.following[key], following
	return was
}
