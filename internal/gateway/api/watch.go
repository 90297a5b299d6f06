package api

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"github.com/lanternway/lanternway"
)

// pages is what a watch yields.
type pages = iter.Seq2[lanternway.Answer, error]

// asksToWatch reads the parameter watch.
func asksToWatch(r *http.Request) (bool, error) {
	text := r.URL.Query().Get("watch")
	if text == "" {
		return false, nil
	}
	watch, err := strconv.ParseBool(text)
	if err != nil {
		return false, invalid("watch must be true or false")
	}
	return watch, nil
}

// lookUpOrWatch answers a request for a page, or for a stream of them.
func (h *handlers) lookUpOrWatch(
	w http.ResponseWriter, r *http.Request,
	find func(lanternway.Query) (lanternway.Answer, error), watch func(lanternway.Query) pages,
) error {
	switch watching, err := asksToWatch(r); {
	case err != nil:
		return err
	case !watching:
		return h.lookUp(w, r, find)
	}
	q, early, err := readQuery(r)
	if err != nil {
		return err
	}
	if early {
		return invalid("a watch has only settled pages, so early must be false")
	}
	return h.stream(w, r, watch(q), func(page lanternway.Answer, err error) any {
		if err != nil {
			return h.unsettled(reportFrom(page), err)
		}
		answer := answerFrom(page)
		if _, err := answer.dropExpired(h.node.Now()); err != nil {
			return err // A page follows, since a watch looks again once a record has expired.
		}
		return answer
	})
}

// watchPointer has a not-found problem for a line while the pointer has no value.
func (h *handlers) watchPointer(w http.ResponseWriter, r *http.Request, owner lanternway.PeerKey, label string) error {
	values := h.node.WatchPointer(r.Context(), owner, label, lanternway.Query{})
	return h.stream(w, r, values, func(page lanternway.Answer, err error) any {
		p, problem := h.pointerIn(label, page, err)
		if problem != nil {
			return problem
		}
		return p
	})
}

// stream writes a line for each page and each problem. A watch that is refused gets an ordinary response.
func (h *handlers) stream(
	w http.ResponseWriter, r *http.Request, all pages, line func(lanternway.Answer, error) any,
) error {
	streaming := false
	for page, err := range all {
		if err != nil && !streaming && !errors.Is(err, lanternway.ErrTimedOut) {
			return err
		}
		streaming = true
		w.Header().Set("Content-Type", "application/x-ndjson")
		send(w, line(page, err))
		if http.NewResponseController(w).Flush() != nil || r.Method == http.MethodHead {
			break
		}
	}
	return nil
}

// WatchContent is [lanternway.Node.WatchContent] for a Client. A node that goes away ends it with [ErrNoNode].
func (c *Client) WatchContent(ctx context.Context, keys []lanternway.Key, q Query) iter.Seq2[Answer, error] {
	path := q.request("/v1/providers/"+url.PathEscape(Spell(keys))).path + "&watch=true"
	return watchAt(ctx, c, path, func(page *Answer, err error) error {
		if err := c.verify(ctx, recordKeys(keys...), page.Records, err); err != nil {
			return err
		}
		_, err = page.dropExpired(c.now())
		return err
	})
}

// WatchPointer yields each new value of a pointer, and [lanternway.ErrNotFound] whenever it comes to have none.
// It ends as WatchContent does.
func (c *Client) WatchPointer(ctx context.Context, owner lanternway.PeerKey, label string) iter.Seq2[Pointer, error] {
	return watchAt(ctx, c, pointerAt(owner.String()+"/"+label)+"?watch=true", func(p *Pointer, err error) error {
		if err := c.verifyPointer(ctx, owner, label, p, err); err != nil {
			return err
		}
		return c.dropIfExpired(p)
	})
}

// watchAt yields the lines of a watch. vet is given each as it arrives, with its problem if it is one.
func watchAt[T any](ctx context.Context, c *Client, path string, vet func(*T, error) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		err := c.exchange(ctx, ctx, http.MethodGet, path, http.NoBody, func(response *http.Response) error {
			if response.Header.Get("Content-Type") == "application/x-ndjson" {
				return readPages(json.NewDecoder(response.Body), vet, yield)
			}
			if err := read(response, new(Answer), nil); err != nil && !errors.Is(err, lanternway.ErrNotFound) {
				return err
			}
			return errors.New("it cannot watch a key, and may be of an earlier release")
		})
		if err != nil && ctx.Err() == nil {
			yield(*new(T), err)
		}
	}
}

// readPages yields the pages, the time-outs and the not-founds of a stream, and returns any other error.
func readPages[T any](lines *json.Decoder, vet func(*T, error) error, yield func(T, error) bool) error {
	for {
		var line json.RawMessage
		if err := lines.Decode(&line); err != nil {
			return err
		}
		var page T
		var problem Problem
		err := errors.Join(json.Unmarshal(line, &page), json.Unmarshal(line, &problem))
		switch {
		case err != nil:
			return err
		case problem.Type != "":
			err = vet(&page, &problem)
		default:
			err = vet(&page, nil)
		}
		if err != nil && !errors.Is(err, lanternway.ErrTimedOut) && !errors.Is(err, lanternway.ErrNotFound) {
			return err
		}
		if !yield(page, err) {
			return nil
		}
	}
}
