package api

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
)

const pointersPath = "/v1/pointers"

// A Value is the body of a request to set a pointer. TTLSeconds and Renew are as in an Offer.
type Value struct {
	Value      *string  `json:"value"`
	TTLSeconds *float64 `json:"ttl_seconds,omitempty"`
	Renew      *bool    `json:"renew,omitempty"`
}

// A Pointer is a version of one. It answers a lookup, and with Receipts a request to set or withdraw it.
type Pointer struct {
	Owner    lanternway.PeerKey `json:"owner"`
	Label    string             `json:"label"`
	Seq      uint64             `json:"seq"`
	Renewal  uint64             `json:"renewal"`
	Expires  time.Time          `json:"expires"`
	Value    string             `json:"value"`
	Signed   []byte             `json:"signed"`
	Receipts []Receipt          `json:"receipts,omitempty"`
	Report
}

// Pointers lists those that a node has set.
type Pointers struct {
	Pointers []OwnPointer `json:"pointers"`
}

// An OwnPointer is a [lanternway.OwnPointer] in JSON. Its last fields are as in a Publication.
type OwnPointer struct {
	Label    string    `json:"label"`
	Value    string    `json:"value"`
	Expires  time.Time `json:"expires,omitzero"`
	Renew    bool      `json:"renew"`
	Saved    bool      `json:"saved"`
	Findable bool      `json:"findable,omitempty"`
	Error    string    `json:"error,omitempty"`
}

// SetPointer publishes a value under the node's key and a label, and waits until that is saved.
func (c *Client) SetPointer(ctx context.Context, label string, value Value) (Pointer, error) {
	return call[Pointer](ctx, c, request{method: http.MethodPut, path: pointerAt(label), body: value})
}

// WithdrawPointer ends the node's pointer with that label, and waits until that is saved.
func (c *Client) WithdrawPointer(ctx context.Context, label string) (Pointer, error) {
	return call[Pointer](ctx, c, request{method: http.MethodDelete, path: pointerAt(label)})
}

// FindPointer returns an owner's pointer.
func (c *Client) FindPointer(ctx context.Context, owner lanternway.PeerKey, label string) (Pointer, error) {
	p, err := call[Pointer](ctx, c, request{method: http.MethodGet, path: pointerAt(owner.String() + "/" + label)})
	err = c.verifyPointer(ctx, owner, label, &p, err)
	if err == nil {
		err = c.dropIfExpired(&p)
	}
	return p, err
}

// dropIfExpired leaves only the report of a pointer that has expired on its way.
func (c *Client) dropIfExpired(p *Pointer) error {
	if p.Expires.After(c.now()) {
		return nil
	}
	*p = Pointer{Report: p.Report}
	return p.problem(errExpired)
}

// Pointers returns those that the node has set.
func (c *Client) Pointers(ctx context.Context) (Pointers, error) {
	return call[Pointers](ctx, c, request{method: http.MethodGet, path: pointersPath})
}

// pointerAt escapes dots too, so that a bad label gets the node's refusal and not a redirect.
func pointerAt(name string) string {
	return pointersPath + "/" + strings.ReplaceAll(url.PathEscape(name), ".", "%2E")
}

func (h *handlers) setPointer(w http.ResponseWriter, r *http.Request) error {
	const example = `{"value": "release 12", "ttl_seconds": 3600, "renew": false}`
	var body Value
	if err := readBody(w, r, &body, example); err != nil {
		return err
	}
	if body.Value == nil {
		return invalid("the body must have a value, as in %s", example)
	}
	terms, err := Offer{TTLSeconds: body.TTLSeconds, Renew: body.Renew}.parse()
	if err != nil {
		return err
	}
	return h.point(w, r, func(ctx context.Context, label string) (lanternway.Saved, error) {
		p := lanternway.Pointer{Label: label, Value: *body.Value, Lifetime: terms.Lifetime, Once: terms.Once}
		saved, err := h.node.SetPointer(ctx, p)
		h.noteOffer(r, terms, err)
		return saved, err
	})
}

func (h *handlers) withdrawPointer(w http.ResponseWriter, r *http.Request) error {
	return h.point(w, r, h.node.WithdrawPointer)
}

func (h *handlers) point(
	w http.ResponseWriter, r *http.Request, publish func(ctx context.Context, label string) (lanternway.Saved, error),
) error {
	if door.HasHungUp(r) {
		return door.ErrGone // It could overtake a call that its caller has made since.
	}
	began, label := time.Now(), h.labelIn(r.PathValue("name"))
	saved, err := publish(r.Context(), label)
	report, err := h.reportOn(saved, began, err)
	if err == nil {
		reply := pointerFrom(label, saved.Record, report)
		reply.Receipts = each(saved.Receipts, receiptFrom)
		send(w, reply)
	}
	return err
}

// labelIn takes the name by which others read one of the node's pointers for that one's label. It could be a label too.
func (h *handlers) labelIn(name string) string {
	label, isOwn := strings.CutPrefix(name, h.node.Key().String()+"/")
	if !isOwn || slices.ContainsFunc(h.node.Pointers(), func(p lanternway.OwnPointer) bool { return p.Label == name }) {
		return name
	}
	return label
}

func (h *handlers) findPointer(w http.ResponseWriter, r *http.Request) error {
	peer, label, named := strings.Cut(r.PathValue("name"), "/")
	if !named {
		return invalid("a pointer is named by its owner's peer key, a slash and its label")
	}
	owner, err := lanternway.ParsePeerKey(peer)
	if err != nil {
		return err
	}
	h.tellTime(w)
	switch watching, err := asksToWatch(r); {
	case err != nil:
		return err
	case watching:
		return h.watchPointer(w, r, owner, label)
	}
	began := time.Now()
	answer, err := h.node.FindPointer(r.Context(), owner, label, lanternway.Query{})
	h.lookups.count(time.Since(began), answer.Attacked, err)

	p, problem := h.pointerIn(label, answer, err)
	if problem != nil {
		return problem
	}
	send(w, p)
	return nil
}

// pointerIn returns the outcome of a pointer's lookup. A watch has an empty answer while there is no value.
func (h *handlers) pointerIn(label string, a lanternway.Answer, err error) (Pointer, *Problem) {
	switch {
	case err != nil:
	case len(a.Records) == 0:
		err = lanternway.ErrNotFound
	case !a.Records[0].Expires.After(h.node.Now()):
		err = errExpired
	default:
		return pointerFrom(label, a.Records[0], reportFrom(a)), nil
	}
	problem := h.unsettled(reportFrom(a), err)
	if len(problem.Unconfirmed) > 0 {
		shown := &problem.Unconfirmed[0] // A pointer has one owner, and its value in place of addresses.
		shown.Value = &lanternway.Unconfirmed(err)[0].Value
	}
	return Pointer{}, problem
}

func (h *handlers) pointers(w http.ResponseWriter, _ *http.Request) error {
	send(w, Pointers{each(h.node.Pointers(), ownPointerFrom)})
	return nil
}

func pointerFrom(label string, r lanternway.Record, report Report) Pointer {
	return Pointer{
		Owner: r.Owner, Label: label, Seq: r.Seq, Renewal: r.Renewal, Expires: r.Expires.UTC(),
		Value: r.Value, Signed: r.Signed, Report: report,
	}
}

func ownPointerFrom(p lanternway.OwnPointer) OwnPointer {
	own := OwnPointer{Label: p.Label, Value: p.Value, Expires: p.Record.Expires.UTC(), Renew: !p.Once, Saved: p.Saved}
	if p.Err != nil {
		own.Error, own.Findable = p.Err.Error(), errors.Is(p.Err, lanternway.ErrFewHolders)
	}
	return own
}
