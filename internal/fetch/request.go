package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/lanternway/lanternway/internal/version"
)

const (
	// A hash does not tell its file's size. So an answer that does not either may have unsizedBytes, and last for
	// unsizedTime, unless the user has set a limit.
	unsizedBytes, unsizedTime = 256 << 20, 20 * time.Second
	// spareRoom is what a download leaves free on its disk.
	spareRoom = 16 << 20
)

// ErrEndless means that a provider has sent more than it may without having said how much there is.
var ErrEndless = errors.New("it does not say how long the file is, and sends on and on")

// ErrTooLarge means that a provider's file does not fit on the disk, or within the client's MaxSize.
var ErrTooLarge = errors.New("its file is too large")

var errNoRange = errors.New("it cannot go on from where the download is")

// An answer is a provider's body, from an offset to the end of the file.
type answer struct {
	body   io.ReadCloser
	cancel context.CancelCauseFunc
	ctx    context.Context
	// size is that of the whole file, or the most that it may be if the answer is not sized. left is what may yet come.
	from, size, left int64
	sized            bool
}

// request asks for a file from an offset on. The answer may begin at 0 all the same. room is what the disk can take.
func (c *Client) request(ctx context.Context, s Source, from, room int64) (*answer, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	a := &answer{ctx: ctx, cancel: cancel}
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URL, nil)
	if err != nil {
		cancel(nil)
		return nil, plain(err)
	}
	r.Header.Set("User-Agent", "lanternway/"+version.String())
	r.Header.Set("Accept-Encoding", "identity")
	if from > 0 {
		r.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	}
	client := c.strangers
	if s.Own {
		client = c.own
	}
	response, err := client.Do(r) //nolint:bodyclose // The answer's close does.
	if err != nil {
		cancel(nil)
		return nil, plain(err)
	}
	a.body = response.Body
	if err := a.readHead(response, from); err != nil {
		a.close()
		return nil, err
	}
	limit := min(cmp.Or(c.MaxSize, room), room)
	switch {
	case a.sized && a.size > limit:
		a.close()
		return nil, tooLarge(a.size, limit)
	case !a.sized && c.MaxSize == 0:
		a.size = min(unsizedBytes, limit)
		time.AfterFunc(unsizedTime, func() { cancel(ErrEndless) })
	case !a.sized:
		a.size = limit
	}
	a.left = a.size - a.from
	return a, nil
}

// book sets aside the room for an answer. Files that each fit could otherwise fill the disk, and none be whole.
func (c *Client) book(p *part, a *answer) error {
	if !a.sized {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var promised int64
	for other, size := range c.booked {
		promised += size - other.length.Load()
	}
	if room := p.room() - promised; a.size > room {
		return tooLarge(a.size, room)
	}
	if c.booked == nil {
		c.booked = map[*part]int64{}
	}
	c.booked[p] = a.size
	return nil
}

func (c *Client) unbook(p *part) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.booked, p)
}

func tooLarge(size, room int64) error {
	return fmt.Errorf("%w: it has %d bytes, and there is room for %d", ErrTooLarge, size, max(room, 0))
}

func (a *answer) readHead(response *http.Response, asked int64) error {
	switch response.StatusCode {
	case http.StatusOK:
		a.size, a.sized = response.ContentLength, response.ContentLength >= 0
		return nil
	case http.StatusPartialContent:
		var last int64
		_, err := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-%d/%d", &a.from, &last, &a.size)
		a.sized = true
		if err == nil && a.from == asked && a.from < a.size {
			return nil
		}
	case http.StatusRequestedRangeNotSatisfiable:
	default:
		return fmt.Errorf("it answers %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return errNoRange
}

// Read implements [io.Reader], and gives no more than the answer may have.
func (a *answer) Read(b []byte) (int, error) {
	if a.sized && a.left == 0 {
		return 0, io.EOF
	}
	n, err := a.body.Read(b[:min(int64(len(b)), max(a.left, 0)+1)])
	a.left -= int64(n)
	switch {
	case a.left < 0:
		return 0, ErrEndless
	case errors.Is(err, io.EOF) && a.sized && a.left > 0:
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

func (a *answer) close() {
	a.cancel(nil)
	a.body.Close()
}

// plain leaves out of an error the URL and the address, which the caller knows.
func plain(err error) error {
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		err = failure.Err
	}
	return err
}
