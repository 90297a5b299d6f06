package public

import (
	"context"
	"fmt"
	"hash/maphash"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/recent"
)

const (
	// burstSeconds is for how long a visitor can save up its rate.
	burstSeconds = 10
	// lookingEach is how many of one visitor's lookups the node works on at a time. A node at the default upload cap
	// queues about 14 before it refuses any, so one visitor cannot take them all.
	lookingEach = 8
	listsEach   = 2
	// A gateway remembers at least shards times visitorsEach visitors, and at most twice as many.
	shards, visitorsEach = 64, 512
)

var errTooMany = fmt.Errorf("%w for more lookups from your address just now", lanternway.ErrBusy)

// A visitor is one IPv4 address or one IPv6 /64. The zero visitor has no limits.
type visitor struct {
	// rate is for its lookups, and dials for its new connections.
	rate, dials      *rate.Limiter
	looking, listing slots
}

// pay takes the price of so many lookups, if the visitor has it.
func (v *visitor) pay(lookups int) error {
	if v.rate == nil || lookups == 0 || v.rate.AllowN(time.Now(), lookups) {
		return nil
	}
	return errTooMany
}

// await is pay for a list, which goes at the visitor's rate.
func (v *visitor) await(ctx context.Context, lookups int) error {
	if v.rate == nil {
		return ctx.Err()
	}
	return v.rate.WaitN(ctx, lookups)
}

type visitors struct {
	Policy
	seed   maphash.Seed
	anyone visitor
	shards [shards]struct {
		sync.Mutex
		recent.Map[netip.Addr, *visitor]
	}
}

func newVisitors(policy Policy) *visitors {
	vs := &visitors{Policy: policy, seed: maphash.MakeSeed()}
	for i := range vs.shards {
		vs.shards[i].Map = recent.New[netip.Addr, *visitor](visitorsEach)
	}
	return vs
}

// of returns who has made r.
func (vs *visitors) of(r *http.Request) *visitor {
	if vs.Rate == 0 {
		return &vs.anyone
	}
	return vs.at(vs.addressOf(r))
}

func (vs *visitors) at(address netip.Addr) *visitor {
	from := blockOf(address)
	shard := &vs.shards[maphash.Comparable(vs.seed, from)%shards]
	shard.Lock()
	defer shard.Unlock()
	v, known := shard.Get(from)
	if !known {
		limiter := rate.NewLimiter(rate.Limit(vs.Rate), burstSeconds*vs.Rate)
		dials := rate.NewLimiter(rate.Limit(2*vs.Rate), connectionsEach+2*burstSeconds*vs.Rate)
		v = &visitor{limiter, dials, make(slots, lookingEach), make(slots, listsEach)}
	}
	shard.Put(from, v) // One that keeps asking is never forgotten.
	return v
}

// addressOf goes back through X-Forwarded-For for as long as it is at one of the operator's proxies. Whatever stands
// before that is the visitor's own word.
func (p Policy) addressOf(r *http.Request) netip.Addr {
	from := parseAddress(r.RemoteAddr)
	if !p.isProxy(from) {
		return from
	}
	hops := strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")
	for _, text := range slices.Backward(hops) {
		hop := parseAddress(strings.TrimSpace(text))
		if !hop.IsValid() || !p.isProxy(from) {
			break
		}
		from = hop
	}
	return from
}

func (p Policy) isProxy(a netip.Addr) bool {
	return slices.ContainsFunc(p.Proxies, func(block netip.Prefix) bool { return block.Contains(a) })
}

// parseAddress reads an IP address with or without a port, or returns zero.
func parseAddress(text string) netip.Addr {
	withPort, err := netip.ParseAddrPort(text)
	a := withPort.Addr()
	if err != nil {
		a, _ = netip.ParseAddr(text)
	}
	return a.Unmap().WithZone("")
}

// blockOf returns what stands for all the addresses that one household has.
func blockOf(a netip.Addr) netip.Addr { return door.HostOf(a).Addr() }

// ParseProxy reads an IP address, or a block such as 10.0.0.0/8.
func ParseProxy(text string) (netip.Prefix, error) {
	if a, err := netip.ParseAddr(text); err == nil {
		return a.Unmap().Prefix(a.Unmap().BitLen())
	}
	block, err := netip.ParsePrefix(text)
	if err != nil {
		return block, invalid("%q is not a proxy's IP address, or a block such as 10.0.0.0/8", text)
	}
	return block, nil
}
