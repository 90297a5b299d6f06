package share

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// This file keeps a catalogue's pointer. Its label is the node's and not the folder's, so another folder may take it.

// sent has the pointer set again if the node has just been given the present version. A node that lacked that, as one
// from a backup does, may lack the pointer too.
func (c *Catalog) sent(sum folder.Sum) {
	if c != nil && sum == c.pointed && c.nextPoint != never {
		c.nextPoint = time.Time{}
	}
}

// point sets the pointer to the present version once readers can find that. It reports whether all is done.
func (c *Catalog) point(ctx context.Context, s *Share) (done bool, err error) {
	if c == nil || c.failure != nil {
		return true, nil
	}
	sum, has := c.present()
	if !has {
		if c.outdated.IsZero() && c.nextPoint != never {
			err = c.unpoint(ctx, s.Node, s.ID)
		}
		return c.outdated.IsZero(), err
	}
	if sum == c.pointed && time.Now().Before(c.nextPoint) {
		return c.outdated.IsZero(), nil
	}
	progress, err := s.Node.Progress(ctx, api.Keys{keyOf(sum)})
	isShown := func(p api.Publication) bool { return !p.Withdrawn && (p.Saved || p.Findable) }
	if err != nil || !slices.ContainsFunc(progress.Publications, isShown) {
		return false, err
	}
	value := api.Value{Value: new(sum.String())}
	value.TTLSeconds, value.Renew = s.ttlSeconds(), new(s.Place.renewed())
	if _, err := s.Node.SetPointer(ctx, c.label, value); !inEffect(err) {
		return false, err
	}
	c.pointed = sum
	c.nextPoint = time.Now().Add(s.lifetime() / 3)
	return c.outdated.IsZero(), nil
}

// never is the nextPoint of a pointer that has been withdrawn.
var never = time.Unix(0, 0)

// unpoint withdraws the pointer for the folder with an ID, unless another has taken the label.
func (c *Catalog) unpoint(ctx context.Context, node *api.Client, id string) error {
	if c == nil {
		return nil
	}
	if taken, err := c.isTaken(ctx, node, id); err != nil {
		return err
	} else if !taken {
		if _, err := node.WithdrawPointer(ctx, c.label); !inEffect(err) {
			return err
		}
	}
	c.pointed = folder.Sum{}
	c.nextPoint = never
	return nil
}

// isTaken reports whether the pointer leads to a key that the node publishes, and not for the folder with an ID.
func (c *Catalog) isTaken(ctx context.Context, node *api.Client, id string) (bool, error) {
	value, _, err := valueAt(ctx, node, c.label)
	key, notAKey := lanternway.ParseKey(value)
	if err != nil || notAKey != nil {
		return false, err
	}
	progress, err := node.Progress(ctx, api.Keys{key})
	if err != nil || !slices.ContainsFunc(progress.Publications, func(p api.Publication) bool { return !p.Withdrawn }) {
		return false, err
	}
	listing, err := node.SharedFiles(ctx, id)
	return !slices.ContainsFunc(listing.Files, func(f api.SharedFile) bool { return f.Key == key }), err
}

// checkPointer has the pointer set again if the node lacks it, as when a folder with the same label has stopped.
func (c *Catalog) checkPointer(ctx context.Context, node *api.Client) error {
	if c == nil || c.nextPoint == never {
		return nil
	}
	_, has, err := valueAt(ctx, node, c.label)
	if err == nil && !has {
		c.nextPoint = time.Time{}
	}
	return err
}

// valueAt returns that of the node's own pointer with a label, if it has one.
func valueAt(ctx context.Context, node *api.Client, label string) (value string, has bool, err error) {
	own, err := node.Pointers(ctx)
	for _, p := range own.Pointers {
		if p.Label == norm.NFC.String(label) {
			return p.Value, true, nil
		}
	}
	return "", false, err
}

// inEffect reports whether readers get what a call has published, even if the network is too small to save it.
func inEffect(err error) bool {
	problem, fromNode := errors.AsType[*api.Problem](err)
	return err == nil || (fromNode && problem.Findable)
}
