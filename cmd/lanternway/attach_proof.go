package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/torrent"
)

// witnessFor returns what tells how far the announces of one of the programs have come. It listens at port.
func (c *client) witnessFor(program string, port uint16) torrent.Witness {
	mayBeIts := func(other uint16) bool { return other == port || other == 0 || port == 0 }
	isWithheld := func(p egress.Program) bool {
		return strings.HasPrefix(p.Name, program) && p.Standing == egress.Withheld
	}
	return func(ctx context.Context, keys []lanternway.Key) (map[lanternway.Key]torrent.Fate, bool, error) {
		progress, err := c.Progress(ctx, keys)
		if err != nil {
			return nil, false, err
		}
		list, err := c.Programs(ctx)
		fates := map[lanternway.Key]torrent.Fate{}
		for _, p := range progress.Publications {
			switch {
			case !slices.ContainsFunc(p.ClientPorts, mayBeIts): // Another client, or another copy, may have the same torrents.
			case p.Saved || p.Findable:
				fates[p.Key] = torrent.Published
			default:
				fates[p.Key] = torrent.Announced
			}
		}
		return fates, slices.ContainsFunc(list.Programs, isWithheld), err
	}
}

// explainObstacle adds what the node has told callers whom it has turned away, if it has taken no announce.
func (c *client) explainObstacle(ctx context.Context, r *torrent.Result) {
	if r.Obstacle == "" || r.Announced > 0 {
		return
	}
	status, _ := c.Status(ctx) // Without it there is what the client says.
	for _, refusal := range status.Refusals {
		if refusal.Keys > 0 && (refusal.Gateway == "tracker" || refusal.Gateway == "door") {
			r.Obstacle += fmt.Sprintf(" The node has answered: %s.", refusal.Last)
		}
	}
}

func printProof(p torrent.Proof) {
	among := count(p.Tried, "running torrent")
	if p.Tried < p.Running {
		among = fmt.Sprintf("the first %d running torrents", p.Tried)
	}
	switch {
	case p.Published == p.Running && p.Running > 0:
		results.printf("Members can find %s.\n", among)
	case p.Published > 0 && p.Obstacle == "":
		results.printf("Members can find %d of %s so far. The rest follow as the client announces them.\n", p.Published, among)
	case p.Published > 0:
		results.printf("Members can find only %d of %s.\n", p.Published, among)
	case p.Announced > 0:
		results.println(`The client announces, but nothing is saved yet. The node keeps trying, and "lanternway status" says why.`)
	}
	if p.Paused > 0 {
		results.printf("Not published until you start them: %s.\n", count(p.Paused, "stopped torrent"))
	}
	if p.Queued > 0 {
		results.printf("Not published while queued or being checked: %s. To have all published, turn off the client's queueing.\n",
			count(p.Queued, "torrent"))
	}
}

// shortfall returns an error if a client is not as the user has asked, though it has answered.
func shortfall(r torrent.Result) error {
	for _, f := range r.Failed {
		complain(fmt.Errorf("%s: %s", printable(f.Name), f.Reason))
	}
	switch {
	case r.Obstacle != "":
		return hintedError{errors.New("the client's torrents are not all published"), r.Obstacle}
	case len(r.Failed) > 0:
		return hintedError{fmt.Errorf("the client has not changed %s", count(len(r.Failed), "torrent")),
			"the others are done, and it is safe to run this again"}
	}
	return nil
}
