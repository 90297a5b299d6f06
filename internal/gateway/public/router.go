package public

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/record"
)

type visitKey struct{}

// route has an IPFS router answer a visit. Its lookups come back through a routersNode.
func route(router http.Handler) handler {
	return func(w http.ResponseWriter, r *http.Request, v *visit) error {
		router.ServeHTTP(agedWriter{w, v}, r.WithContext(context.WithValue(r.Context(), visitKey{}, v)))
		return nil
	}
}

// A routersNode looks up as any visitor does.
type routersNode struct {
	Node
	gateway *Gateway
}

func (n routersNode) Find(ctx context.Context, key lanternway.Key, q lanternway.Query) (lanternway.Answer, error) {
	return n.find(ctx, keysOf(key), q)
}

func (n routersNode) FindPeer(
	ctx context.Context, key lanternway.PeerKey, q lanternway.Query,
) (lanternway.Answer, error) {
	return n.find(ctx, []record.Key{record.AddressOf(key)}, q)
}

func (n routersNode) find(ctx context.Context, keys []record.Key, q lanternway.Query) (lanternway.Answer, error) {
	v := ctx.Value(visitKey{}).(*visit)
	q.Limit = cmp.Or(q.Limit, lanternway.DefaultLimit)
	r := n.gateway.lookUp(ctx, v, inquiry{keys: keys, query: q}).at(n.Now())
	v.lookups.Lock()
	defer v.lookups.Unlock()
	if r.reusable() && (v.lookups.oldest.IsZero() || r.began.Before(v.lookups.oldest)) {
		v.lookups.oldest = r.began
	}
	return r.Answer, r.err
}

func (n routersNode) FindIPNS(ctx context.Context, name [32]byte) ([]byte, error) {
	v := ctx.Value(visitKey{}).(*visit)
	if err := n.gateway.takeTurn(ctx, v.visitor); err != nil {
		return nil, err
	}
	defer n.gateway.endTurn(v.visitor)
	encoded, err := n.Node.FindIPNS(driver.AsGuest(ctx), name)
	return encoded, forVisitors(err)
}

// An agedWriter says how old the oldest answer is that a response was made of.
type agedWriter struct {
	http.ResponseWriter
	*visit
}

func (w agedWriter) WriteHeader(status int) {
	w.lookups.Lock()
	if oldest := w.lookups.oldest; !oldest.IsZero() {
		w.Header()["Age"] = ages[min(time.Since(oldest), maxAge)/time.Second]
	}
	w.lookups.Unlock()
	w.ResponseWriter.WriteHeader(status)
}
