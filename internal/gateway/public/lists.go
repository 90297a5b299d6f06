package public

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

const (
	maxList, maxListBody = 1000, 128 << 10
	// listWidth is how many of a list's lookups are in progress at a time, for a visitor without limits.
	listWidth = 64
	// A lookup that the node is too busy for is tried again after each busyGap, so many times.
	busyGap, busyTries = 250 * time.Millisecond, 20
)

// lookUpAll answers a list with a line for each key, at the visitor's rate.
func (g *Gateway) lookUpAll(w http.ResponseWriter, r *http.Request, v *visit) error {
	if !v.listing.tryTake() {
		return errTooMany
	}
	defer v.listing.giveBack()
	if !g.listing.tryTake() {
		return errFull
	}
	defer g.listing.giveBack()
	texts, list, err := readList(w, r)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	out, width := http.NewResponseController(w), make(slots, listWidth)
	if v.looking != nil {
		width = make(slots, cap(v.looking)/listsEach)
	}
	var writing sync.Mutex
	var lookups sync.WaitGroup
	written := 0
	for i, in := range list {
		width <- struct{}{}
		if v.await(ctx, min(in.price(), burstSeconds)) != nil {
			break
		}
		lookups.Go(func() {
			defer width.giveBack()
			found := g.answerPatiently(ctx, v.visitor, in)
			writing.Lock()
			defer writing.Unlock()
			if ctx.Err() != nil {
				return
			}
			// It may have waited behind a slow reader.
			if found.reusable() && !g.stands(found, in) {
				found = g.answerPatiently(ctx, v.visitor, in)
			}
			_ = out.SetWriteDeadline(time.Now().Add(writeTime)) // The server's own applies otherwise.
			if err := writeLine(w, texts[i], i, found.at(g.node.Now())); err != nil || out.Flush() != nil {
				cancel()
			}
			written++
		})
	}
	lookups.Wait()
	if written < len(list) {
		// A visitor that has closed only its own half of the connection is still reading, and must not see a proper end.
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (g *Gateway) answerPatiently(ctx context.Context, v *visitor, in inquiry) *result {
	for range busyTries {
		if r := g.answer(ctx, v, in); !errors.Is(r.err, lanternway.ErrBusy) || ctx.Err() != nil {
			return r
		}
		time.Sleep(busyGap)
	}
	return &result{err: unsettled(lookup.Overloaded, nil)}
}

// writeLine writes what an api.Lookup has. A line with records is the page's own text, with the rest put in front.
func writeLine(w io.Writer, key string, index int, r *result) error {
	if r.err == nil {
		quoted, _ := json.Marshal(key)
		age, rest := int(time.Since(r.began).Seconds()), r.body(asPage, pageOf)[1:]
		_, err := fmt.Fprintf(w, `{"key":%s,"index":%d,"status":200,"age":%d,%s`, quoted, index, age, rest)
		return err
	}
	p := problemOf(r.err, r.Answer)
	l := api.Lookup{Key: key, Index: index, Status: http.StatusNotFound, Records: []api.Record{}}
	if !p.Settled {
		l.Status, l.Detail, l.Reason, l.Unconfirmed = http.StatusGatewayTimeout, p.Detail, p.Reason, p.Unconfirmed
	}
	_, err := w.Write(line(struct {
		api.Lookup
		Ended any `json:"ended"`
	}{l, p.Ended}))
	return err
}

func readList(w http.ResponseWriter, r *http.Request) (texts []string, list []inquiry, err error) {
	q, err := queryIn(r)
	if err != nil {
		return nil, nil, err
	}
	var body struct{ Keys []string }
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxListBody))
	if err == nil {
		err = json.Unmarshal(text, &body)
	}
	fits := len(body.Keys) > 0 && len(body.Keys) <= maxList
	if err != nil || !fits || q.Cursor != "" {
		return nil, nil, invalid(`at a gateway, a list is {"keys": [...]} with 1 to %d keys in %d bytes, and has no cursor`,
			maxList, maxListBody)
	}
	for i, text := range body.Keys {
		content, err := lanternway.ParseContent(text)
		if err != nil {
			return nil, nil, fmt.Errorf("keys[%d]: %w", i, err)
		}
		list = append(list, inquiry{keys: keysOf(content.Keys...), query: q})
	}
	return body.Keys, list, nil
}
