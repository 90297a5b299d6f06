package driver

import (
	"context"
	"log/slog"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
)

// maxUnlogged is how many notices may wait for the logger, and logWait how long they may hold up a node that is closing.
const maxUnlogged, logWait = 256, time.Second

// A logbook passes notices to a logger on a goroutine of its own, and drops them if that is stuck.
// A terminal that is paused, or a pipe that nobody reads, must not stop the node.
type logbook struct {
	notices          chan dht.Notice
	closing, written chan struct{}
}

func newLogbook(logger *slog.Logger) logbook {
	b := logbook{make(chan dht.Notice, maxUnlogged), make(chan struct{}), make(chan struct{})}
	go func() {
		defer close(b.written)
		for {
			select {
			case n := <-b.notices:
				level := slog.LevelInfo
				if n.Warning {
					level = slog.LevelWarn
				}
				logger.Log(context.Background(), level, n.Message, n.Details...)
			case <-b.closing:
				if len(b.notices) == 0 {
					return
				}
			}
		}
	}()
	return b
}

func (b logbook) Info(message string, details ...any) {
	b.add(dht.Notice{Message: message, Details: details})
}

func (b logbook) Warn(message string, details ...any) {
	b.add(dht.Notice{Warning: true, Message: message, Details: details})
}

func (b logbook) add(n dht.Notice) {
	select {
	case b.notices <- n:
	default:
	}
}

func (b logbook) close() {
	close(b.closing)
	select {
	case <-b.written:
	case <-time.After(logWait):
	}
}
