package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
)

// A Refusal counts what one gateway has declined to publish for one reason.
type Refusal struct {
	Gateway string `json:"gateway"`
	Reason  string `json:"reason"`
	// Keys are still unpublished, and Total counts every refusal since the node started.
	Keys  int    `json:"keys"`
	Total uint64 `json:"total"`
	// Last is what the last caller was told.
	Last string `json:"last"`
}

// toldFor is how long a refusal is shown if its caller has had it as an error of this API.
const toldFor = 10 * time.Minute

func refusalFrom(t refusal.Tally) Refusal { return Refusal{t.Gateway, t.Code, t.Keys, t.Total, t.Last} }

func (h *handlers) tallies() (all []refusal.Tally) {
	for _, log := range h.logs {
		all = append(all, log.Tallies()...)
	}
	return all
}

// noteOffer notes the outcome of a call to provide, unless the node goes on with the offer by itself.
// Those are counted by [lanternway.Node.Failures] for as long as they fail.
func (h *handlers) noteOffer(r *http.Request, offer lanternway.Offer, err error, keys ...lanternway.Key) {
	retried := !offer.Once && (errors.Is(err, lanternway.ErrNotSaved) || errors.Is(err, lanternway.ErrBusy))
	if retried || errors.Is(err, lanternway.ErrFewHolders) || r.Context().Err() != nil {
		err = nil
	}
	h.refusals.Note(err, keys...)
}

// publishes reports whether r is a request to publish, at any gateway.
func publishes(r *http.Request) bool {
	provides := r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/v1/providers")
	names := r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/v1/ipns/")
	points := r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, pointersPath)
	return provides || names || points || r.URL.Path == batchPath || r.URL.Path == "/announce"
}

// failureCount spares the node a pass over a large library at every request for its status.
type failureCount struct {
	mu      sync.Mutex
	last    lanternway.Failures
	staleAt time.Time
}

// failuresShare is the part of the time that counting may take: one in so many.
const failuresShare = 50

func (c *failureCount) of(node *lanternway.Node, s lanternway.Status) lanternway.Failures {
	if s.Unsaved == 0 {
		return lanternway.Failures{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if began := time.Now(); began.After(c.staleAt) {
		c.last = node.Failures()
		c.staleAt = began.Add(failuresShare * time.Since(began))
	}
	return c.last
}

// gatewayNames say whose requests a gateway takes.
var gatewayNames = map[string]string{
	"tracker":  "a BitTorrent client",
	"router":   "an IPFS program",
	"programs": "programs that may be hiding their address",
	"api":      "a command or a script",
	"door":     "a program that may not use this node",
}

// refused gives a finding for each gateway and reason, since each has a fix of its own.
func refused(p patient) (findings []Finding) {
	for _, t := range p.refusals {
		if t.Keys == 0 {
			continue
		}
		findings = append(findings, Finding{
			"refused", levelWarning, "Not everything is published",
			fmt.Sprintf("The node has refused to publish %s for %s. The last answer was: %s.",
				keysText(t.Keys), gatewayNames[t.Gateway], t.Last),
			t.Fix,
		})
	}
	return findings
}

// failed leaves it to the graver findings to explain a node that can save nothing at all.
func failed(p patient) *Finding {
	cannotSave := p.Role == lanternway.Joining || p.cutOff() || tooFewPeers(p) != nil
	if p.failures.Count == 0 || cannotSave {
		return nil
	}
	return &Finding{
		"failed", levelWarning, "Some records could not be saved",
		fmt.Sprintf("The last try failed for %s, and the node keeps trying. For %v it was: %v.",
			keysText(p.failures.Count), p.failures.Key, p.failures.Err),
		"If the holders have no room, provide fewer keys, or ask more members to forward their ports. " +
			`"lanternway list --json" has each key's error.`,
	}
}

func storeFull(p patient) *Finding {
	if !p.Declining {
		return nil
	}
	return &Finding{
		"store-full", levelWarning, "No room for some of the community's records",
		fmt.Sprintf("This node holds %d records for others, and has turned one away for lack of room within the last "+
			"hour. That has happened %d times since it started. Owners who publish most are refused first.",
			p.Held, p.Declined),
		"Ask more members to forward their ports, since each then holds less. If the disk is nearly full, free some space.",
	}
}

func keysText(n int) string {
	if n == 1 {
		return "1 key"
	}
	return fmt.Sprintf("%d keys", n)
}
