package libp2prouter

import (
	"context"
	"errors"
	"strings"

	"github.com/libp2p/go-libp2p/core/routing"

	"github.com/lanternway/lanternway/internal/gateway/ipfs"
)

// PutValue publishes an IPNS record until it expires, and returns once it can be found. key is "/ipns/" and an Ed25519
// peer ID in binary form. Other keys, and the option [routing.Offline], give [routing.ErrNotSupported].
func (r *Router) PutValue(ctx context.Context, key string, value []byte, options ...routing.Option) error {
	name, err := nameIn(key, options)
	if err != nil {
		return err
	}
	return translate(r.router.PublishName(ctx, name, value))
}

// GetValue returns a name's newest IPNS record, which has been verified. It never goes back to a lower sequence number.
func (r *Router) GetValue(ctx context.Context, key string, options ...routing.Option) ([]byte, error) {
	name, err := nameIn(key, options)
	if err != nil {
		return nil, err
	}
	value, err := r.router.FindName(ctx, name)
	return value, translate(err)
}

// SearchValue is like GetValue. It returns once the lookup has settled, with a channel that has the one answer or none.
func (r *Router) SearchValue(ctx context.Context, key string, options ...routing.Option) (<-chan []byte, error) {
	values := make(chan []byte, 1)
	defer close(values)
	switch value, err := r.GetValue(ctx, key, options...); {
	case err == nil:
		values <- value
	case !errors.Is(err, routing.ErrNotFound):
		return nil, err
	}
	return values, nil
}

func nameIn(key string, options []routing.Option) (ipfs.PeerID, error) {
	var chosen routing.Options
	if err := chosen.Apply(options...); err != nil {
		return "", err
	}
	name, isName := strings.CutPrefix(key, "/ipns/")
	if !isName || chosen.Offline {
		return "", routing.ErrNotSupported
	}
	return ipfs.PeerID(name), nil
}
