package public

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/via"
)

// A form is one way of writing a result.
type form int

const (
	asPage form = iota
	asPointer
	asRecords

	forms = iota // how many there are
)

// body returns r as document writes it. That is done once for each form.
func (r *result) body(f form, document func(lanternway.Answer) any) []byte {
	b := &r.bodies[f]
	b.Do(func() { b.text = line(document(r.Answer)) })
	return b.text
}

// A page is an answer of the node's own API, with the versions that have ended.
type page struct {
	api.Answer
	Ended []via.Signed `json:"ended,omitempty"`
}

func pageOf(a lanternway.Answer) any { return page{api.AnswerOf(a), endedIn(a)} }

func replyOf(a lanternway.Answer) any {
	return via.Reply{
		Settled: true, Records: signedOf(a.Records), Ended: endedIn(a), More: a.Next != "", Reason: string(a.Reason),
	}
}

// endedIn returns a page's worth. A client that verifies asks about any other owner that matters to it.
func endedIn(a lanternway.Answer) []via.Signed {
	return signedOf(a.Ended[:min(len(a.Ended), via.PageSize)])
}

func signedOf(records []lanternway.Record) []via.Signed {
	signed := make([]via.Signed, len(records))
	for i, r := range records {
		signed[i].Signed = r.Signed
	}
	return signed
}

// send writes the outcome of a lookup.
func (g *Gateway) send(w http.ResponseWriter, r *result, f form, document func(lanternway.Answer) any) {
	var body []byte
	if f == asPointer && r.err == nil && len(r.Records) == 0 {
		r = &result{err: lanternway.ErrNotFound}
	}
	if r.err == nil {
		body = r.body(f, document)
	}
	now := g.node.Now()
	r = r.at(now)
	if r.err != nil {
		p := problemOf(r.err, r.Answer)
		if f == asPointer && len(p.Unconfirmed) > 0 {
			p.Unconfirmed[0].Value = &lanternway.Unconfirmed(r.err)[0].Value
		}
		fail(w, p)
		return
	}
	h := w.Header()
	// Both are rounded down, so together they pass neither maxAge nor the first expiry.
	if left := r.left(now); left > 0 {
		h["Age"], h["Cache-Control"] = ages[min(time.Since(r.began), maxAge)/time.Second], maxAges[left/time.Second]
	}
	h["Content-Type"], h["Content-Length"] = jsonType, []string{strconv.Itoa(len(body))}
	_, _ = w.Write(body) // If the visitor has gone, there is nobody to tell.
}

var ages, maxAges = secondsAfter(""), secondsAfter("max-age=")

// secondsAfter returns a header's value for each number of seconds up to maxAge.
func secondsAfter(prefix string) (values [][]string) {
	for seconds := range int(maxAge/time.Second) + 1 {
		values = append(values, []string{prefix + strconv.Itoa(seconds)})
	}
	return values
}

// A problem is one of the node's own API, with the versions that have ended.
type problem struct {
	*api.Problem
	Ended []via.Signed `json:"ended,omitempty"`
}

func problemOf(err error, a lanternway.Answer) problem {
	p := problem{api.ProblemOf(err), endedIn(a)}
	p.Hint = "" // Those are for the node's operator.
	if len(p.Unconfirmed) > 0 {
		p.Unconfirmed = api.AnswerOf(lanternway.Answer{Records: lanternway.Unconfirmed(err)}).Records
	}
	if errors.Is(err, errTooMany) {
		p.Status = http.StatusTooManyRequests
	}
	return p
}

// refusalWait holds back a visitor who asks again as soon as it is refused, and would otherwise take a whole core.
const refusalWait = 500 * time.Millisecond

func fail(w http.ResponseWriter, p problem) {
	w.Header().Set("Content-Type", "application/problem+json")
	if p.Status == http.StatusTooManyRequests || p.Status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
		time.Sleep(refusalWait)
	}
	w.WriteHeader(p.Status)
	_, _ = w.Write(line(p)) // If the visitor has gone, there is nobody to tell.
}

func line(document any) []byte {
	text, _ := json.Marshal(document) // All of our documents can be encoded.
	return append(text, '\n')
}
