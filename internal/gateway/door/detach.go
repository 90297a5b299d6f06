package door

// For as long as a handler runs, the HTTP server keeps two deep stacks and three buffers for its connection, which come
// to some 60 kB. A request that will mostly wait is therefore taken away from the server, and its connection is closed
// after the response.

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/timer"
)

const (
	// Each processor gives one refusal in refusalGap, after as many as refusalBurst allows. That takes a twentieth of its
	// time. Any further ones wait their turn, for up to maxRefusalWait.
	refusalGap, refusalBurst, maxRefusalWait = time.Millisecond, 2 * time.Second, 8 * time.Second
	// refusalWriteTime is for a caller who has sent many requests and reads no responses.
	refusalWriteTime = time.Second
)

var refusals struct {
	sync.Mutex
	timer.Bucket
}

// Refuse has respond tell r's caller that the node is busy, at once unless very many are being told so. Callers who ask
// again as soon as they are refused would otherwise leave the node no time for the calls that it has taken.
func Refuse(w http.ResponseWriter, r *http.Request, respond func(http.ResponseWriter)) {
	now, gap := time.Now(), refusalGap/time.Duration(runtime.GOMAXPROCS(0))
	refusals.Lock()
	refusals.Spend(now, gap)
	wait := refusals.Forgive(now, refusalBurst+maxRefusalWait) - refusalBurst
	refusals.Unlock()
	var d *detached
	if wait > 0 {
		d = detach(w, r)
	}
	if d == nil {
		respond(w)
		return
	}
	time.AfterFunc(wait, func() {
		defer d.close()
		_ = d.conn.SetWriteDeadline(time.Now().Add(refusalWriteTime)) // If this fails, so does the write.
		respond(d)
	})
}

// Detach has h serve r away from the server if it can, and calls done when that has ended.
func Detach(w http.ResponseWriter, r *http.Request, h http.HandlerFunc, done func()) {
	d := detach(w, r)
	if d == nil {
		defer done()
		h(w, r)
		return
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	go func() {
		defer cancel()
		for unread, err := make([]byte, 64), error(nil); err == nil; {
			_, err = d.conn.Read(unread)
		}
	}()
	go func(r *http.Request) {
		defer done()
		defer d.close()
		h(d, r)
	}(r.WithContext(ctx))
}

// A detached is the ResponseWriter of a connection that has left its server. It buffers nothing but the header.
type detached struct {
	conn net.Conn
	// header is nil once it has been sent.
	header http.Header
	status int
	err    error
}

// detach returns nil unless r is a plain GET at a door.
func detach(w http.ResponseWriter, r *http.Request) *detached {
	isPlain := r.Method == http.MethodGet && r.Proto == "HTTP/1.1" && r.ContentLength == 0
	if !isPlain || r.Context().Value(connectionKey{}) == nil {
		return nil
	}
	header := w.Header().Clone()
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil
	}
	hasRoom(conn, 1, 0) // The server has just stopped counting it.
	return &detached{conn: conn, header: header, status: http.StatusOK}
}

func (d *detached) Header() http.Header {
	if d.header == nil {
		return http.Header{}
	}
	return d.header
}

func (d *detached) WriteHeader(status int) { d.status = status }

func (d *detached) Write(body []byte) (int, error) {
	if len(body) > 0 {
		d.send(body)
	}
	return len(body), d.err
}

// FlushError is for an http.ResponseController.
func (d *detached) FlushError() error { return d.err }

// send writes one chunk, which ends the response if it is empty.
func (d *detached) send(chunk []byte) {
	var text []byte
	if d.header != nil {
		text = fmt.Appendf(text, "HTTP/1.1 %d %s\r\nDate: %s\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n",
			d.status, http.StatusText(d.status), time.Now().UTC().Format(http.TimeFormat))
		lines := bytes.NewBuffer(text)
		_ = d.header.Write(lines) // A buffer cannot fail.
		text, d.header = append(lines.Bytes(), "\r\n"...), nil
	}
	if d.err == nil {
		_, d.err = d.conn.Write(fmt.Appendf(text, "%x\r\n%s\r\n", len(chunk), chunk))
	}
}

func (d *detached) close() {
	d.send(nil)
	d.conn.Close()
	hasRoom(d.conn, -1, 0)
}
