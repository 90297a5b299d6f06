package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
)

// maxBody is far more than the largest offer that fits in a record.
const maxBody = 64 << 10

type handlers struct {
	node               *lanternway.Node
	lookups, publishes calls
}

func (h *handlers) provide(w http.ResponseWriter, r *http.Request) error {
	offer, err := readOffer(http.MaxBytesReader(w, r.Body, maxBody))
	if err != nil {
		return invalid("%w", err)
	}
	return h.publish(w, r, func(ctx context.Context, key lanternway.Key) (lanternway.Saved, error) {
		return h.node.Provide(ctx, key, offer)
	})
}

func (h *handlers) withdraw(w http.ResponseWriter, r *http.Request) error {
	return h.publish(w, r, h.node.Withdraw)
}

func (h *handlers) publish(w http.ResponseWriter, r *http.Request, publish func(context.Context, lanternway.Key) (lanternway.Saved, error)) error {
	key, err := lanternway.ParseKey(r.PathValue("key"))
	if err != nil {
		return err
	}
	began := time.Now()
	saved, err := publish(r.Context(), key)
	h.publishes.count(time.Since(began), err)

	report := Report{Cost: Traffic(saved.Cost)}
	if err != nil {
		return report.problem(err)
	}
	send(w, Saved{key, recordFrom(saved.Record), each(saved.Receipts, receiptFrom), report})
	return nil
}

func (h *handlers) find(w http.ResponseWriter, r *http.Request) error {
	key, err := lanternway.ParseKey(r.PathValue("key"))
	if err != nil {
		return err
	}
	return h.lookUp(w, r, func(q lanternway.Query) (lanternway.Answer, error) { return h.node.Find(r.Context(), key, q) })
}

func (h *handlers) findPeer(w http.ResponseWriter, r *http.Request) error {
	key, err := lanternway.ParsePeerKey(r.PathValue("key"))
	if err != nil {
		return err
	}
	return h.lookUp(w, r, func(q lanternway.Query) (lanternway.Answer, error) { return h.node.FindPeer(r.Context(), key, q) })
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
	h.lookups.count(time.Since(began), err)

	switch report := (Report{Traffic(answer.Cost), each(answer.Steps, stepFrom)}); {
	case err == nil:
		send(w, Answer{each(answer.Records, recordFrom), answer.Next, true, report})
	case streaming:
		send(w, report.problem(err)) // The status line has gone, so the last line has to tell.
	default:
		return report.problem(err)
	}
	return nil
}

func readOffer(r io.Reader) (offer lanternway.Offer, err error) {
	body, err := io.ReadAll(r)
	if err != nil || len(bytes.TrimSpace(body)) == 0 {
		return offer, err
	}
	// A mistyped field would otherwise publish something that was not meant.
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	var o Offer
	if !json.Valid(body) || decoder.Decode(&o) != nil {
		return offer, errors.New(`the body must be JSON like {"addresses": ["/ip4/192.0.2.7/tcp/6881"], "ttl_seconds": 3600, "renew": false}, with no other fields`)
	}
	if ttl := o.TTLSeconds; ttl != nil {
		if *ttl < 1 {
			return offer, errors.New("a lifetime must be at least 1s")
		}
		// The cap only stops an overflow. The node has its own, far lower.
		offer.Lifetime = time.Duration(min(*ttl, 1<<32) * float64(time.Second))
	}
	for _, s := range o.Addresses {
		address, err := multiaddr.NewMultiaddr(s)
		if err != nil {
			return offer, fmt.Errorf("%.80q is not a multiaddr like /ip4/192.0.2.7/tcp/6881", s)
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
	for name, flag := range map[string]*bool{"early": &early, "explain": &q.Explain} {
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
