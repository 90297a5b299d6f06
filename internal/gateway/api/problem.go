package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/door"
)

// A Problem is an RFC 9457 problem document. As an error, it unwraps to the one
// that its type stands for, such as [lanternway.ErrNotFound].
type Problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
	// Instance is the path that was asked for.
	Instance string `json:"instance,omitempty"`
	// Hint says what to do about it.
	Hint string `json:"hint,omitempty"`
	// Settled is true for not-found, the one problem that is also an answer.
	Settled bool `json:"settled,omitempty"`
	// Findable is true for not-saved if readers get the record all the same. The network is too small to save it, or
	// fake peers around its key will not sign. In the second case Receipts are from the key's other homes.
	Findable bool      `json:"findable,omitempty"`
	Receipts []Receipt `json:"receipts,omitempty"`
	// NotUndone is true if a call for once has failed, and may take effect all the same.
	NotUndone bool `json:"not_undone,omitempty"`
	// Reason and Unconfirmed are those of a [lanternway.UnsettledError].
	Reason      lanternway.Reason `json:"reason,omitempty"`
	Unconfirmed []Record          `json:"unconfirmed,omitzero"`
	Report
}

func (p *Problem) Error() string { return p.Detail }

func (p *Problem) Unwrap() error {
	for _, k := range kinds {
		if p.Type == typePrefix+k.name {
			return k.err
		}
	}
	return nil
}

// ErrNoNode means that a Client got no answer, or none that a node would give.
var ErrNoNode = errors.New("no node to talk to")

// ErrStarting is the problem of a node that has yet to mint its identity or to read its disk.
var ErrStarting = errors.New("the node is still starting")

var (
	errNoRoute = errors.New("no such route")
	errMethod  = errors.New("method not allowed")
)

const typePrefix = "urn:lanternway:problem:"

// afterRestore is what to do about a data folder that has changed under its node.
const afterRestore = "if you have restored the data folder or mounted its disk, restart the node"

// kinds are the types of problem. An error that is several at once has the
// status of the first, and the hint of the last that has one: that is its cause.
var kinds = []struct {
	err    error
	status int
	name   string
	hint   string
}{
	{lanternway.ErrInvalid, http.StatusBadRequest, "invalid", ""},
	{door.ErrForbidden, http.StatusForbidden, "forbidden", ""},
	{door.ErrToken, http.StatusUnauthorized, "token", "it is in the node's token file; send it as a bearer token, or set " + TokenVariable + " for the command"},
	{errNoRoute, http.StatusNotFound, "no-route", "/openapi.json lists what there is"},
	{errMethod, http.StatusMethodNotAllowed, "method", ""},
	{lanternway.ErrNotFound, http.StatusNotFound, "not-found", ""},
	{lanternway.ErrNotSaved, http.StatusServiceUnavailable, "not-saved",
		"wait for more peers to join, or try again; unless told not to renew the record, the node keeps trying by itself"},
	{lanternway.ErrTimedOut, http.StatusGatewayTimeout, "timed-out", "try again; a time-out does not mean that nothing is there"},
	{lanternway.ErrNoPeers, http.StatusServiceUnavailable, "no-peers",
		`check the link or the bootstrap peers, and that UDP can leave this machine; a node's status may say more`},
	{lanternway.ErrFewHolders, http.StatusServiceUnavailable, "not-saved",
		"wait for more peers to join or come back, as the node's status explains; " +
			"it then saves the record by itself, unless told not to renew it"},
	{lanternway.ErrObstructed, http.StatusServiceUnavailable, "not-saved",
		"the record can be found; the node keeps trying to save it, unless told not to renew it"},
	{lanternway.ErrAlone, http.StatusServiceUnavailable, "no-peers",
		"if you are founding this network, invite its first members, and what you provide is published when they come; if not, get a network file that names some peers"},
	{lanternway.ErrDisk, http.StatusServiceUnavailable, "disk", "free some space on the disk that has the node's data folder"},
	{files.ErrNotOurs, http.StatusServiceUnavailable, "disk", afterRestore},
	{lanternway.ErrBusy, http.StatusServiceUnavailable, "busy", "make fewer calls at once"},
	{lanternway.ErrClosed, http.StatusServiceUnavailable, "stopping", "start the node again"},
	{errUnhealthy, http.StatusServiceUnavailable, "unhealthy", `"lanternway status" says why, and what to do`},
	{ErrStarting, http.StatusServiceUnavailable, "starting", "its first start mints an identity, which can take minutes; its log says how many"},
}

// Unconfirmed returns the records of a lookup that has failed with err, which keep every promise but freshness.
func Unconfirmed(err error) []Record {
	if err == nil {
		return nil
	}
	return ProblemOf(err).Unconfirmed
}

// ProblemOf describes any error as a Problem.
func ProblemOf(err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	p := &Problem{Detail: err.Error(), Settled: errors.Is(err, lanternway.ErrNotFound), Findable: errors.Is(err, lanternway.ErrFewHolders)}
	p.NotUndone = errors.Is(err, lanternway.ErrNotUndone)
	if e, ok := errors.AsType[*lanternway.UnsettledError](err); ok {
		p.Reason, p.Unconfirmed = e.Reason, each(e.Unconfirmed, recordFrom)
	}
	for _, k := range kinds {
		if errors.Is(err, k.err) {
			if p.Type == "" {
				p.Type, p.Title, p.Status = typePrefix+k.name, k.err.Error(), k.status
			}
			p.Hint = cmp.Or(k.hint, p.Hint)
		}
	}
	if p.Type == "" {
		p.Type, p.Status = "about:blank", http.StatusServiceUnavailable
		p.Title = http.StatusText(p.Status)
	}
	return p
}
