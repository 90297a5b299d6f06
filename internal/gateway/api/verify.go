package api

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"
	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has a Client give only what the owners have signed. It takes the node's word for which network that is
// in, and for what is newest. Package via is for servers that cannot be trusted so far.

// NetworkHeader has the ID of the network in which a lookup was made.
const NetworkHeader = "Lanternway-Network"

var errUnsigned = errors.New("the server has sent a record that its owner has not signed for this key")

// learnNetwork takes a response that has just come.
func (c *Client) learnNetwork(response *http.Response) {
	if id, ok := parseNetworkID(response.Header.Get(NetworkHeader)); ok {
		c.network.Store(&id)
	}
}

// networkID asks a node of an earlier release for its status.
func (c *Client) networkID(ctx context.Context) (network.ID, error) {
	if id := c.network.Load(); id != nil {
		return *id, nil
	}
	status, _ := c.Status(ctx) // Its problem must not pass for the lookup's.
	id, ok := parseNetworkID(status.NetworkID)
	if !ok {
		return id, errors.New("the server does not say which network its records are from")
	}
	c.network.Store(&id)
	return id, nil
}

func parseNetworkID(text string) (id network.ID, ok bool) {
	b, err := hex.DecodeString(text)
	return id, err == nil && len(b) == copy(id[:], b) && len(b) == len(id)
}

// verify replaces all that records say by what is in their signed bytes. It takes those of failure too, if that is
// a Problem. It returns failure, unless any of them is not signed for one of keys.
func (c *Client) verify(ctx context.Context, keys []record.Key, records []Record, failure error) error {
	lists := [][]Record{records}
	if p, ok := errors.AsType[*Problem](failure); ok {
		lists = append(lists, p.Unconfirmed)
	}
	for _, list := range lists {
		for i := range list {
			if err := c.verifyOne(ctx, keys, &list[i]); err != nil {
				return fmt.Errorf("%w: %w", ErrNoNode, err)
			}
		}
	}
	c.dropExpiredFrom(failure)
	return failure
}

func (c *Client) verifyOne(ctx context.Context, keys []record.Key, r *Record) error {
	if !c.Verify {
		return nil
	}
	id, err := c.networkID(ctx)
	if err != nil {
		return err
	}
	signed, err := record.Parse(string(r.Signed))
	if err != nil || !slices.Contains(keys, signed.Key()) {
		return errUnsigned
	}
	if signed.Withdrawn() || !signed.IsSigned(id, identity.Verify) {
		return errUnsigned
	}
	beats := presence.Heartbeats{}
	if len(r.Heartbeat) > 0 {
		beat := wire.PackedHeartbeat(r.Heartbeat).Unpack()
		if !identity.Verify(signed.Owner(), beat.Signable(id), beat.Signature) {
			return errUnsigned
		}
		beats[signed.Owner()] = beat
	}
	r.restate(signed, beats, c.now())
	return nil
}

// restate leaves of the node's own words only whether the owner is online, and how it can be reached.
func (r *Record) restate(signed record.Record, beats presence.Heartbeats, now time.Time) {
	var addresses []multiaddr.Multiaddr
	for _, b := range beats.AddressesOf(signed, now) {
		if a, err := multiaddr.NewMultiaddrBytes(record.Shown(b)); err == nil {
			addresses = append(addresses, a)
		}
	}
	r.Owner, r.Seq, r.Renewal, r.Expires = signed.Owner(), signed.Edit(), signed.Renewal(), signed.Expires().UTC()
	r.Addresses, r.URLs, r.Value = each(addresses, AddressText), urlsAmong(addresses), nil
	if signed.Key().Kind == record.Pointer {
		r.Value = new(signed.Value())
	}
}

// verifyPointer is verify for the outcome of a pointer's lookup.
func (c *Client) verifyPointer(
	ctx context.Context, owner lanternway.PeerKey, label string, p *Pointer, failure error,
) error {
	label = norm.NFC.String(label)
	keys := []record.Key{record.PointerOf(owner, label)}
	if failure != nil || !c.Verify {
		return c.verify(ctx, keys, nil, failure)
	}
	shown := []Record{{Signed: p.Signed}}
	if err := c.verify(ctx, keys, shown, nil); err != nil {
		*p = Pointer{}
		return err
	}
	r := shown[0]
	p.Owner, p.Label, p.Seq, p.Renewal, p.Expires, p.Value = r.Owner, label, r.Seq, r.Renewal, r.Expires, *r.Value
	return nil
}

func recordKeys(content ...lanternway.Key) []record.Key {
	return each(content, func(key lanternway.Key) record.Key { return record.ProvidersOf(key.Multihash()) })
}
