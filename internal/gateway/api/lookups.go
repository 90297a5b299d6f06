package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/lookup"
)

const (
	lookupsPath = "/v1/lookups"
	// MaxLookups is how many keys one request may look up, and maxLookupsBody is room for that many.
	MaxLookups, maxLookupsBody = 100_000, 16 << 20
	// lineWait is how long a client waits for the next line. Its list may share the node with others, and wait for it.
	lineWait = 5 * time.Minute
)

// Lookups is the body of a request to look up many keys.
type Lookups struct {
	Keys keyTexts `json:"keys"`
}

// keyTexts are counted before they are decoded, since short ones take many times their length in memory.
type keyTexts []string

// UnmarshalJSON implements [json.Unmarshaler].
func (k *keyTexts) UnmarshalJSON(list []byte) error {
	var counted []skipped
	if json.Unmarshal(list, &counted) == nil && len(counted) > MaxLookups {
		return errLookupCount
	}
	return json.Unmarshal(list, (*[]string)(k))
}

// keysField is the name of the one field of Lookups.
type keysField struct{}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (*keysField) UnmarshalText(name []byte) error {
	if !bytes.EqualFold(name, []byte("keys")) {
		return fmt.Errorf("unknown field %.80q", name)
	}
	return nil
}

// skipped is any JSON value, and takes no memory.
type skipped struct{}

// UnmarshalJSON implements [json.Unmarshaler].
func (*skipped) UnmarshalJSON([]byte) error { return nil }

var errLookupCount = invalid("there must be between 1 and %d keys", MaxLookups)

// A Lookup is one line of the answer to Lookups.
type Lookup struct {
	// Key is as the request had it, at Index.
	Key   string `json:"key"`
	Index int    `json:"index"`
	// Status is 200 if there are records, 404 if there are none, and 504 if the node could not find out.
	Status  int      `json:"status"`
	Records []Record `json:"records"`
	Next    string   `json:"next"`
	// Detail says why it could not.
	Detail string `json:"detail,omitempty"`
	// Reason and Unconfirmed are as in a Problem, or with status 200 the first is as in an Answer.
	Reason      lanternway.Reason `json:"reason,omitempty"`
	Unconfirmed []Record          `json:"unconfirmed,omitzero"`
	// SecondsLeft estimates how long the rest of the list will take. It is 0 at first.
	SecondsLeft int `json:"seconds_left,omitempty"`
	Report
}

func (h *handlers) lookUpAll(w http.ResponseWriter, r *http.Request) error {
	h.tellTime(w)
	q, early, err := readQuery(r)
	if err != nil {
		return err
	}
	if early || q.Cursor != "" {
		return invalid("a list of lookups takes no cursor, and has no early records")
	}
	texts, list, err := readLookups(w, r)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	out := http.NewResponseController(w)
	_ = out.Flush() // If the caller has gone, its context ends.
	began, done := time.Now(), 0
	for l := range h.node.FindAllContent(r.Context(), list, q) {
		if r.Context().Err() != nil {
			break
		}
		h.lookups.count(l.Took, l.Attacked, l.Err)
		line := lookupFrom(texts[l.Index], l)
		done++
		line.SecondsLeft = secondsFor(len(list)-done, float64(done), time.Since(began).Seconds())
		sendLine(w, line, h.node.Now)
		_ = out.Flush()
	}
	if done < len(list) {
		// A caller that has closed only its own half of the connection is still reading, and must not see a proper end.
		panic(http.ErrAbortHandler)
	}
	return nil
}

func readLookups(w http.ResponseWriter, r *http.Request) (texts []string, list []lanternway.Content, err error) {
	var body Lookups
	const example = `{"keys": ["c12fe1c06bba254a9dc9f519b335aa7c1367a88a"]}`
	text, err := readText(w, r, maxLookupsBody)
	if err != nil {
		return nil, nil, err
	}
	// Only a Decoder can refuse unknown fields by itself, and it would copy this long body several times.
	var fields map[keysField]skipped
	if err := cmp.Or(json.Unmarshal(text, &body), json.Unmarshal(text, &fields)); err != nil && len(text) > 0 {
		return nil, nil, unlike(example, err)
	}
	if len(body.Keys) == 0 {
		return nil, nil, errLookupCount
	}
	list = make([]lanternway.Content, len(body.Keys))
	for i, text := range body.Keys {
		list[i], err = lanternway.ParseContent(text)
		if err != nil {
			return nil, nil, fmt.Errorf("keys[%d]: %w", i, err)
		}
	}
	return body.Keys, list, nil
}

func lookupFrom(key string, l lanternway.Lookup) Lookup {
	line := Lookup{Key: key, Index: l.Index, Report: reportFrom(l.Answer)}
	line.settle(answerFrom(l.Answer), l.Err)
	return line
}

// settle gives l the outcome of its lookup.
func (l *Lookup) settle(a Answer, err error) {
	l.Status, l.Records, l.Next, l.Reason = http.StatusOK, []Record{}, "", ""
	switch {
	case err == nil:
		l.Records, l.Next, l.Reason = a.Records, a.Next, a.Reason
	case errors.Is(err, lanternway.ErrNotFound):
		l.Status = http.StatusNotFound
	default:
		p := ProblemOf(err)
		l.Status, l.Detail, l.Reason, l.Unconfirmed = http.StatusGatewayTimeout, err.Error(), p.Reason, p.Unconfirmed
		if l.Reason == "" && !errors.Is(err, lanternway.ErrInvalid) {
			l.Reason = lanternway.Reason(lookup.Overloaded.String()) // The node could not do it, as when its disk stalls.
		}
	}
}

// FindAll looks up at most MaxLookups keys, and calls settled with each outcome as it comes. The node waits while
// settled does. Unless FindAll fails, there has been one call for each key.
func (c *Client) FindAll(ctx context.Context, keys []string, q Query, settled func(Lookup)) error {
	body, _ := json.Marshal(Lookups{keys}) // Any strings can be encoded.
	limited, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(lineWait, func() { cancel(errors.New("it has stopped answering")) })
	defer silence.Stop()

	path := q.request(lookupsPath).path
	return c.exchange(ctx, limited, http.MethodPost, path, bytes.NewReader(body), func(response *http.Response) error {
		if response.Header.Get("Content-Type") != "application/x-ndjson" {
			return cmp.Or(read(response, new(Lookup), nil), fmt.Errorf("some other program answers %q", response.Status))
		}
		lines := json.NewDecoder(response.Body)
		for done := range keys {
			var l Lookup
			if err := lines.Decode(&l); err != nil {
				return fmt.Errorf("its answer broke off after %d of %d keys: %w", done, len(keys), err)
			}
			if l.Status == 0 || l.Index < 0 || l.Index >= len(keys) {
				return errors.New("some other program answers")
			}
			silence.Stop()
			content, _ := lanternway.ParseContent(keys[l.Index]) // No record is for a text that is no key.
			under := recordKeys(content.Keys...)
			if err := cmp.Or(c.verify(ctx, under, l.Records, nil), c.verify(ctx, under, l.Unconfirmed, nil)); err != nil {
				return err
			}
			l.Key = keys[l.Index]
			c.refresh(ctx, &l, q, under)
			settled(l)
			silence.Reset(lineWait)
		}
		return nil
	})
}
