package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
)

// maxBody is more than the largest offer, with a whole batch of the longest keys.
const maxBody = 512 << 10

type handlers struct {
	node               *lanternway.Node
	network            func() string
	publisher          Publisher
	lookups, publishes calls
	// refusals are this API's own, and logs has those of every gateway.
	refusals *refusal.Log
	logs     []Tallier
	failures failureCount
	pace     pace
}

func (h *handlers) provide(w http.ResponseWriter, r *http.Request) error {
	var body Offer
	if err := readBody(w, r, &body, `{"addresses": ["/ip4/192.0.2.7/tcp/6881"], "ttl_seconds": 3600, "renew": false}`); err != nil {
		return err
	}
	offer, err := body.parse()
	if err != nil {
		return err
	}
	// A hybrid torrent has two keys, and the offer may take effect under only one.
	var inEffect atomic.Bool
	err = h.publish(w, r, func(ctx context.Context, key lanternway.Key) (lanternway.Saved, error) {
		saved, err := h.publisher.Provide(ctx, key, offer)
		h.noteOffer(r, offer, err, key)
		if err == nil || errors.Is(err, lanternway.ErrFewHolders) || errors.Is(err, lanternway.ErrNotUndone) {
			inEffect.Store(true)
		}
		return saved, err
	})
	p, failed := errors.AsType[*Problem](err)
	seemsUndone := failed && !p.Findable && !p.NotUndone
	if seemsUndone && offer.Once && inEffect.Load() {
		p.NotUndone = true
		p.Detail += "; the offer stands under the torrent's other hash"
	}
	return err
}

func (h *handlers) withdraw(w http.ResponseWriter, r *http.Request) error {
	return h.publish(w, r, h.publisher.Withdraw)
}

func (h *handlers) publish(w http.ResponseWriter, r *http.Request, publish func(context.Context, lanternway.Key) (lanternway.Saved, error)) error {
	content, err := contentIn(r)
	if err != nil {
		return err
	}
	if door.HasHungUp(r) {
		return door.ErrGone // It could overtake a call that its caller has made since.
	}
	began := time.Now()
	key, failures := content.Keys[0], make([]error, len(content.Keys))
	var others sync.WaitGroup
	for i := 1; i < len(content.Keys); i++ {
		others.Go(func() { _, failures[i] = publish(r.Context(), content.Keys[i]) })
	}
	saved, err := publish(r.Context(), key)
	others.Wait()
	report, err := h.reportOn(saved, began, cmp.Or(err, cmp.Or(failures...)))
	if err == nil {
		send(w, Saved{key, recordFrom(saved.Record), each(saved.Receipts, receiptFrom), report})
	}
	return err
}

// reportOn counts a publish that has ended, and makes a Problem of its failure.
func (h *handlers) reportOn(saved lanternway.Saved, began time.Time, err error) (Report, error) {
	h.publishes.count(time.Since(began), saved.Attacked, err)
	report := Report{Cost: Traffic(saved.Cost), Attacked: saved.Attacked}
	if err == nil {
		return report, nil
	}
	problem := report.problem(err)
	problem.Receipts = each(saved.Receipts, receiptFrom)
	return report, problem
}

func (h *handlers) entrust(w http.ResponseWriter, r *http.Request) error {
	batch, err := readBatch(w, r)
	if err != nil {
		return err
	}
	offer, err := batch.parse()
	switch {
	case err != nil:
	case door.HasHungUp(r):
		err = door.ErrGone
	case batch.Withdraw:
		err = h.publisher.WithdrawAll(r.Context(), batch.Keys)
	default:
		err = h.publisher.ProvideAll(r.Context(), batch.Keys, offer)
		h.refusals.Note(err, batch.Keys...)
	}
	if err == nil {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusAccepted)
		send(w, h.progressOf(batch))
	}
	return err
}

func (h *handlers) progress(w http.ResponseWriter, r *http.Request) error {
	batch, err := readBatch(w, r)
	if err == nil {
		send(w, h.progressOf(batch))
	}
	return err
}

func (h *handlers) progressOf(batch Batch) Progress {
	known, queued := h.node.Progress(batch.Keys)
	publications, leases := each(known, publicationFrom), lease.Of(h.node)
	for i, p := range publications {
		if !p.Announced {
			continue
		}
		for _, client := range leases.On(p.Key, lease.Tracker) {
			publications[i].ClientPorts = append(publications[i].ClientPorts, client.At.Port())
		}
	}
	return Progress{publications, queued, h.pace.secondsLeft(h.node.Summary())}
}

func (h *handlers) find(w http.ResponseWriter, r *http.Request) error {
	h.tellTime(w)
	content, err := contentIn(r)
	if err != nil {
		return err
	}
	return h.lookUpOrWatch(w, r,
		func(q lanternway.Query) (lanternway.Answer, error) {
			return h.node.FindContent(r.Context(), content, q)
		},
		func(q lanternway.Query) pages { return h.node.WatchContent(r.Context(), content, q) },
	)
}

// contentIn reads the key in a request's path. A magnet link that was not escaped has its hashes in the query.
func contentIn(r *http.Request) (lanternway.Content, error) {
	text := r.PathValue("key")
	if strings.EqualFold(text, "magnet:") {
		text += "?" + r.URL.RawQuery
	}
	return lanternway.ParseContent(text)
}

func (h *handlers) findPeer(w http.ResponseWriter, r *http.Request) error {
	h.tellTime(w)
	key, err := lanternway.ParsePeerKey(r.PathValue("key"))
	if err != nil {
		return err
	}
	return h.lookUpOrWatch(w, r,
		func(q lanternway.Query) (lanternway.Answer, error) { return h.node.FindPeer(r.Context(), key, q) },
		func(q lanternway.Query) pages { return h.node.WatchPeer(r.Context(), key, q) },
	)
}

func (h *handlers) lookUp(w http.ResponseWriter, r *http.Request, find func(lanternway.Query) (lanternway.Answer, error)) error {
	q, early, err := readQuery(r)
	if err != nil {
		return err
	}
	streaming := false
	if early {
		w.Header().Set("Content-Type", "application/x-ndjson")
		q.Early = func(record lanternway.Record) {
			streaming = true
			send(w, Early{Record: recordFrom(record)})
			_ = http.NewResponseController(w).Flush()
		}
	}
	began := time.Now()
	answer, err := find(q)
	h.lookups.count(time.Since(began), answer.Attacked, err)

	report := reportFrom(answer)
	if err == nil {
		err = sendLive(w, answerFrom(answer), h.node.Now)
	}
	switch {
	case err == nil:
	case streaming:
		send(w, h.unsettled(report, err)) // The status line has gone, so the last line has to tell.
	default:
		return h.unsettled(report, err)
	}
	return nil
}

// sendLive checks the records' expiry once more when nothing is left to do but write. A process that is
// starved can stand still for seconds while it prepares a long answer.
func sendLive(w http.ResponseWriter, a Answer, now func() time.Time) error {
	for {
		body, _ := json.Marshal(a)
		switch dropped, err := a.dropExpired(now()); {
		case err != nil:
			return err
		case !dropped:
			w.Header().Set("Content-Type", cmp.Or(w.Header().Get("Content-Type"), "application/json"))
			_, _ = w.Write(append(body, '\n')) // If the caller has gone, there is nobody to tell.
			return nil
		}
	}
}

func readBatch(w http.ResponseWriter, r *http.Request) (batch Batch, err error) {
	err = readBody(w, r, &batch, `{"keys": ["c12fe1c06bba254a9dc9f519b335aa7c1367a88a"], "ttl_seconds": 3600}`)
	if err == nil && len(batch.Keys) == 0 {
		err = invalid("a batch must have between 1 and %d keys", MaxBatch)
	}
	return batch, err
}

func (o Offer) parse() (offer lanternway.Offer, err error) {
	if ttl := o.TTLSeconds; ttl != nil {
		if *ttl < 1 {
			return offer, invalid("a lifetime must be at least 1s")
		}
		// The cap only stops an overflow. The node has its own, far lower.
		offer.Lifetime = time.Duration(min(*ttl, 1<<32) * float64(time.Second))
	}
	for _, s := range o.Addresses {
		address, err := lanternway.ParseAddress(s)
		if err != nil {
			return offer, err
		}
		offer.Addresses = append(offer.Addresses, address)
	}
	offer.Once = o.Renew != nil && !*o.Renew
	return offer, nil
}

func readQuery(r *http.Request) (q lanternway.Query, early bool, err error) {
	values := r.URL.Query()
	q.Cursor = values.Get("cursor")
	if q.Limit, err = readLimit(r); err != nil {
		return q, false, err
	}
	if s := values.Get("enough"); s != "" {
		q.Enough, err = strconv.Atoi(s)
		if err != nil || q.Enough < 0 {
			return q, false, invalid("enough must be a number of providers, or 0 for all")
		}
	}
	flags := map[string]*bool{"early": &early, "explain": &q.Explain, "passive": &q.Passive, "online": &q.Online}
	for name, flag := range flags {
		if s := values.Get(name); s != "" {
			if *flag, err = strconv.ParseBool(s); err != nil {
				return q, false, invalid("%s must be true or false", name)
			}
		}
	}
	return q, early, nil
}

func readLimit(r *http.Request) (int, error) {
	s := r.URL.Query().Get("limit")
	if s == "" {
		return lanternway.DefaultLimit, nil
	}
	limit, err := strconv.Atoi(s)
	if err != nil || limit < 1 || limit > lanternway.MaxLimit {
		return 0, invalid("a limit must be between 1 and %d", lanternway.MaxLimit)
	}
	return limit, nil
}

func (r Report) problem(err error) *Problem {
	p := ProblemOf(err)
	p.Report = r
	return p
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %w", lanternway.ErrInvalid, fmt.Errorf(format, args...))
}
