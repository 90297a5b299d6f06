package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/torrent"
)

// attachForPage runs in the node, where c is a client of its own API. It calls only the node's machine, so that the
// token is no way into the rest of the LAN.
func (c *client) attachForPage(ctx context.Context, asked api.Attachment) (result torrent.Result, err error) {
	program, known := programs[asked.Client]
	if !known {
		return result, fmt.Errorf("%w: the client must be qbittorrent or transmission", lanternway.ErrInvalid)
	}
	remote, err := remoteAt(cmp.Or(asked.URL, program.at), "")
	if err != nil || !door.IsThisMachine(remote.URL.Hostname()) {
		return result, fmt.Errorf(`%w: the client must be on the node's machine, as at %s; for another, run %q`,
			lanternway.ErrInvalid, program.at, "lanternway attach")
	}
	if asked.User+asked.Password != "" {
		remote.Proxy, remote.URL.User = remote.URL.User, url.UserPassword(asked.User, asked.Password)
	}
	result, _, err = c.attach(ctx, attachment{program: asked.Client, remote: remote, undo: asked.Undo})
	if err == nil {
		return result, nil
	}
	problem := api.ProblemOf(err)
	if errors.Is(err, torrent.ErrLogin) {
		problem.Hint = "give the user name and the password of its " + program.setting
	} else if hinted, ok := errors.AsType[hintedError](err); ok {
		problem.Hint = hinted.hint
	}
	return result, problem
}
