package main

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// logWait is how long a log that nobody reads may hold up the node, once.
const logWait = time.Second

// An impatientLog drops lines while its writer is stuck, as behind a paused terminal or a stalled log driver. The node
// must still start, answer and stop.
type impatientLog struct {
	to io.Writer

	mu sync.Mutex
	// stuck is closed when the write that has been given up ends, and is nil if there is none.
	stuck chan struct{}
}

func (l *impatientLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stuck != nil {
		select {
		case <-l.stuck:
			l.stuck = nil
		default:
			return len(line), nil
		}
	}
	own, written := bytes.Clone(line), make(chan struct{})
	go func() {
		defer close(written)
		_, _ = l.to.Write(own) // There is nowhere to report a log's failure.
	}()
	select {
	case <-written:
	case <-time.After(logWait):
		l.stuck = written
	}
	return len(line), nil
}
