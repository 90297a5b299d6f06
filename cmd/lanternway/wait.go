package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// awaitItem is findItem for a user who waits until there is a provider. What may be a file's hash or a version 2
// info hash is watched as both.
func awaitItem(ctx context.Context, c *api.Client, it item, q api.Query) (api.Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	meanings := [][]lanternway.Key{it.keys()}
	if torrent, ok := it.asInfoHash(); ok {
		meanings = append(meanings, []lanternway.Key{torrent})
	}
	type outcome struct {
		answer api.Answer
		err    error
	}
	outcomes := make(chan outcome, len(meanings))
	for i, keys := range meanings {
		note := func(why string) {
			if i == 0 {
				fmt.Fprintf(os.Stderr, "lanternway: note: %s; waiting for a provider of %v\n", why, it)
			}
		}
		go func() {
			answer, err := awaitKeys(ctx, c, keys, q, note)
			if errors.Is(err, api.ErrStarting) {
				note(printable(err.Error()))
			}
			for errors.Is(err, api.ErrStarting) {
				time.Sleep(time.Second)
				answer, err = awaitKeys(ctx, c, keys, q, note)
			}
			outcomes <- outcome{answer, err}
		}()
	}
	first := <-outcomes
	return first.answer, first.err
}

func awaitKeys(
	ctx context.Context, c *api.Client, keys []lanternway.Key, q api.Query, note func(why string),
) (api.Answer, error) {
	noteNobody := sync.OnceFunc(func() { note("nobody has it yet") })
	for page, err := range c.WatchContent(ctx, keys, q) {
		switch {
		case errors.Is(err, lanternway.ErrTimedOut):
			note(printable(err.Error()))
			printUnconfirmed(os.Stderr, err)
		case err != nil || len(page.Records) > 0:
			return page, err
		default:
			noteNobody()
		}
	}
	return api.Answer{}, ctx.Err()
}
