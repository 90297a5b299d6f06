package driver

// While a node has many calls open and several processors, the core does only what needs its state. Other goroutines
// read the socket, open the replies, check their records, and send. The core still takes datagrams in the order of
// their arrival, and opens one itself if it gets there first.

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// manyCalls is how many must be open for the work to be worth handing over. That is reviewed once in reviewGap.
	manyCalls, reviewGap = 32, 100 * time.Millisecond
	// maxOpeners bounds the goroutines that open replies, and maxOutboxes the steps whose datagrams wait to be sent.
	maxOpeners, maxOutboxes = 16, 16
	// askedKept is how many datagrams' requests are remembered, at least. The core opens any later reply itself.
	askedKept = 1 << 15
	// The IDs of one datagram's requests are at most idBlock apart.
	idBlock = 64
)

// A spread is the state of that handing over.
type spread struct {
	on       atomic.Bool
	reviewed time.Time
	// The rest is made when it is first needed.
	opener       *dht.Opener
	openers      int
	unopened     chan *queuedArrival
	full, vacant chan *rpc.Outbox
	asked        asked
}

// reviewSpread decides whether to hand work over, and starts the goroutines for it.
func (d *Driver) reviewSpread(now time.Time) {
	s := &d.spread
	many := len(d.calls) >= manyCalls && !d.shards.config.isShard
	if (!many && !s.on.Load()) || now.Sub(s.reviewed) < reviewGap {
		return
	}
	processors := runtime.GOMAXPROCS(0)
	on := many && processors > 1 && !d.stopped
	if on && s.opener == nil {
		s.opener, s.unopened = d.core.Opener(), make(chan *queuedArrival, maxInputs)
		s.full, s.vacant = make(chan *rpc.Outbox, maxOutboxes), make(chan *rpc.Outbox, maxOutboxes)
		d.workers.Go(d.sendOutboxes)
	}
	for ; on && s.openers < min(processors-1, maxOpeners); s.openers++ {
		d.workers.Go(d.openArrivals)
	}
	if !on && s.on.Load() {
		s.asked.clear()
		for len(s.vacant) > 0 {
			<-s.vacant
		}
	}
	s.on.Store(on)
	s.reviewed, d.out.NotesAsked = now, on
}

// dispatch sends the core's datagrams, or has them sent.
func (d *Driver) dispatch() {
	s, out := &d.spread, &d.out.Outbox
	if len(out.Datagrams) == 0 {
		return
	}
	if !s.on.Load() || len(s.full) == maxOutboxes {
		d.send(out)
		return
	}
	var spare *rpc.Outbox
	select {
	case spare = <-s.vacant:
	default:
		spare = &rpc.Outbox{NotesAsked: true}
	}
	*spare, *out = *out, *spare
	s.full <- spare
}

func (d *Driver) sendOutboxes() {
	for {
		select {
		case <-d.ended:
			return
		case out := <-d.spread.full:
			d.send(out)
			out.Reset()
			select {
			case d.spread.vacant <- out:
			default:
			}
		}
	}
}

func (d *Driver) send(out *rpc.Outbox) {
	d.spread.asked.note(out.Asked)
	d.sending.Lock()
	defer d.sending.Unlock()
	if failed := d.socket.Send(out.Datagrams); failed > 0 {
		d.unsent.Add(uint64(failed))
	}
}

// A queuedArrival is a datagram on its way to the core, with a copy of its bytes.
type queuedArrival struct {
	arrival
	d     *Driver
	once  sync.Once
	reply *wire.Packet
}

// queueArrival waits if the core is far behind. The socket then keeps what follows, and says if it overflows.
func (d *Driver) queueArrival(a arrival) {
	a.datagram = append([]byte(nil), a.datagram...)
	q := &queuedArrival{arrival: a, d: d}
	select {
	case d.spread.unopened <- q:
	default:
	}
	d.post(q)
}

func (d *Driver) openArrivals() {
	for {
		select {
		case <-d.ended:
			return
		case q := <-d.spread.unopened:
			q.once.Do(q.open)
		}
	}
}

func (q *queuedArrival) open() {
	s := &q.d.spread
	q.reply = s.opener.Open(q.d.Now(), q.datagram, s.asked.take)
}

func (q *queuedArrival) run(now time.Time) {
	q.once.Do(q.open)
	q.d.core.Opened(q.reply)
	q.d.admit(now, q.arrival)
}

// asked has who was sent each request that is still without a reply. It is safe for concurrent use.
type asked struct {
	mu sync.Mutex
	// byBlock is by the first ID, divided by idBlock.
	byBlock recent.Map[uint64, askedPeer]
}

type askedPeer struct {
	key   identity.Key
	first uint64
	// open has a bit for each request.
	open uint64
}

func (a *asked) note(sent []rpc.Asked) {
	if len(sent) == 0 {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.byBlock.Resize(askedKept)
	for _, each := range sent {
		a.byBlock.Put(each.ID/idBlock, askedPeer{each.Peer, each.ID, 1<<each.Requests - 1})
	}
}

// take returns who was sent the request with an ID, the first time that it is asked.
func (a *asked) take(id uint64) (identity.Key, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, block := range [...]uint64{id / idBlock, id/idBlock - 1} {
		p, _ := a.byBlock.Get(block)
		bit := uint64(1) << (id - p.first)
		if p.open&bit == 0 {
			continue
		}
		p.open &^= bit
		a.byBlock.Delete(block)
		if p.open != 0 {
			a.byBlock.Put(block, p)
		}
		return p.key, true
	}
	return identity.Key{}, false
}

func (a *asked) clear() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.byBlock.Clear()
}
