package public

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/record"
)

// turnWait is how long a lookup waits behind its own visitor's others.
const turnWait = 5 * time.Second

// A question is all that an answer depends on. Lists are packed into strings, so that it can be a map's key.
type question struct {
	keys, owners  string
	limit, enough int
	cursor        string
	online        bool
}

// An inquiry is a question as the node takes it.
type inquiry struct {
	keys   []record.Key
	owners []record.Tag
	query  lanternway.Query
	// within, if set, ends the lookup sooner than the node would.
	within time.Duration
}

func (in inquiry) question() question {
	keys, owners := make([]byte, 0, 2*record.KeySize), []byte(nil)
	for _, key := range in.keys {
		keys = key.Append(keys)
	}
	for _, tag := range in.owners {
		owners = binary.BigEndian.AppendUint64(owners, uint64(tag))
	}
	q := in.query
	return question{string(keys), string(owners), q.Limit, q.Enough, q.Cursor, q.Online}
}

// price returns how many lookups in counts as.
func (in inquiry) price() int {
	return len(in.keys) * max((in.query.Limit+lanternway.DefaultLimit-1)/lanternway.DefaultLimit, 1)
}

// A tally is what a visit has asked for so far. The router's lookups run side by side.
type tally struct {
	sync.Mutex
	price  int
	oldest time.Time
}

// lookUp charges v for an inquiry, and answers it.
func (g *Gateway) lookUp(ctx context.Context, v *visit, in inquiry) *result {
	v.lookups.Lock()
	paid := max(v.lookups.price, 1)
	v.lookups.price += in.price()
	due := v.lookups.price - paid
	v.lookups.Unlock()
	if err := v.pay(due); err != nil {
		return &result{err: err}
	}
	return g.answer(ctx, v.visitor, in)
}

// answer gives a result again if it may, and otherwise asks the node. Giving one again takes no lock of the node's.
func (g *Gateway) answer(ctx context.Context, v *visitor, in inquiry) *result {
	r := g.kept.get(in.question())
	if r != nil && g.stands(r, in) {
		if time.Since(r.began) > renewAge && r.renewing.CompareAndSwap(false, true) {
			go g.ask(context.Background(), v, in)
		}
		return r
	}
	return g.ask(ctx, v, in)
}

// stands reports whether r is young enough, has nothing that has ended, and is not outdated by a mark or a block.
func (g *Gateway) stands(r *result, in inquiry) bool {
	return r.left(g.node.Now()) > 0 && r.generation == g.node.Generation(in.keys)
}

// takeTurn waits until the node may work on one more of v's lookups. Unless it fails, endTurn must follow.
func (g *Gateway) takeTurn(ctx context.Context, v *visitor) error {
	if err := v.looking.take(ctx, turnWait); err != nil {
		return err
	}
	if !g.looking.tryTake() {
		v.looking.giveBack()
		return errFull
	}
	return nil
}

func (g *Gateway) endTurn(v *visitor) {
	g.looking.giveBack()
	v.looking.giveBack()
}

func (g *Gateway) ask(ctx context.Context, v *visitor, in inquiry) *result {
	if err := g.takeTurn(ctx, v); err != nil {
		return &result{err: err}
	}
	defer g.endTurn(v)
	if in.within > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, in.within)
		defer cancel()
	}
	r, now := &result{began: time.Now(), generation: g.node.Generation(in.keys)}, g.node.Now()
	if len(in.owners) > 0 {
		r.Answer, r.err = g.node.FindOwners(driver.AsGuest(ctx), in.keys[0], in.owners)
	} else {
		r.Answer, r.err = g.node.FindUnder(driver.AsGuest(ctx), in.keys, in.query)
	}
	r.err, r.expires = forVisitors(r.err), firstEnd(r.Records, now)
	// A failure says nothing against an earlier answer, and any visitor can cause one by hanging up.
	if r.err == nil || errors.Is(r.err, lanternway.ErrNotFound) {
		g.kept.put(in.question(), r)
	}
	return r
}

var errUnavailable = errors.New("the gateway cannot look up just now")

// forVisitors leaves out what an error says about the node, such as the paths on its disk.
func forVisitors(err error) error {
	if e, ok := errors.AsType[*lanternway.UnsettledError](err); ok {
		return &lanternway.UnsettledError{Reason: e.Reason, Unconfirmed: e.Unconfirmed, Err: lanternway.ErrTimedOut}
	}
	switch {
	case err == nil, errors.Is(err, lanternway.ErrInvalid):
		return err
	case errors.Is(err, lanternway.ErrNotFound):
		return lanternway.ErrNotFound
	case errors.Is(err, lanternway.ErrTimedOut):
		return unsettled(lookup.HoldersSilent, nil)
	case errors.Is(err, lanternway.ErrBusy):
		return fmt.Errorf("%w just now", lanternway.ErrBusy)
	}
	return errUnavailable
}

func unsettled(reason lookup.Reason, unconfirmed []lanternway.Record) error {
	return &lanternway.UnsettledError{
		Reason: lanternway.Reason(reason.String()), Unconfirmed: unconfirmed, Err: lanternway.ErrTimedOut,
	}
}

// at returns r as it stands when nothing is left to do but write, which on a starved machine can be much later.
// An owner whose record has expired meanwhile may have renewed it, so the others do not pass for all.
func (r *result) at(now time.Time) *result {
	isOver := func(each lanternway.Record) bool { return !each.Expires.After(now) }
	records, reason := r.Records, lanternway.Reason(lookup.JustExpired.String())
	if e, ok := errors.AsType[*lanternway.UnsettledError](r.err); ok {
		records, reason = e.Unconfirmed, e.Reason
	}
	if !slices.ContainsFunc(records, isOver) {
		return r
	}
	live := slices.DeleteFunc(slices.Clone(records), isOver)
	return &result{
		Answer: lanternway.Answer{Ended: r.Ended},
		err:    &lanternway.UnsettledError{Reason: reason, Unconfirmed: live, Err: lanternway.ErrTimedOut},
	}
}
