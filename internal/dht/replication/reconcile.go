package replication

import (
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// reconcile pulls what a neighbour has and we lack. patient is as in Session.BePatient.
//
// Stores that are nearly full have each taken other parts of the hoards that filled them, and a session gets
// lost in that difference. So a second one follows, about the records of those who hold little. Its tier is drawn
// at random, so that owners of every size get sessions that no larger hoard can disturb.
func (r *Repairer) reconcile(with wire.Contact, patient bool, done func(Outcome)) {
	r.drive(with, r.newSession(with, 0, patient), func(all Outcome) {
		if !all.Differed || !r.server.Tight() {
			done(all)
			return
		}
		r.drive(with, r.newSession(with, uint8(1+r.env.Rand.IntN(wire.Tiers)), patient), func(o Outcome) {
			o.News += all.News
			done(o)
		})
	})
}

func (r *Repairer) newSession(with wire.Contact, tier uint8, patient bool) *Session {
	view := storage.View{Store: r.server.Store, Ours: r.Ball(), Theirs: keyspace.Ball{Centre: with.Position}, Salt: r.env.Rand.Uint64(), Tier: tier}
	s := NewSession(r.env.Now(), view, r.env.Rand)
	if patient {
		s.BePatient()
	}
	return s
}

// drive takes a session to its end.
func (r *Repairer) drive(with wire.Contact, s *Session, done func(Outcome)) {
	for request := s.Next(r.env.Now()); request != nil; request = s.Next(r.env.Now()) {
		clock := r.env.Now()
		r.ep.Call(&r.job, with, request, 3*r.ep.Gauge.FullPatience(), func(reply *wire.Packet) {
			compare, comparing := request.(*wire.Compare)
			if compared, ok := rpc.BodyOf[*wire.Compared](reply); ok && comparing {
				s.Compared(clock, compare, compared)
			} else if pulled, ok := rpc.BodyOf[*wire.Pulled](reply); ok && !comparing {
				last, news, room := r.hold(pulled, with)
				if s.Pulled(request.(*wire.Pull), pulled.More, last, news); !room {
					s.Declined()
				}
			} else {
				s.Failed()
			}
			r.drive(with, s, done)
		})
	}
	if outcome, over := s.Done(); over {
		done(outcome)
	}
}

// hold keeps the copies that were pulled, counts those that were news, and reports whether there was room for all.
func (r *Repairer) hold(pulled *wire.Pulled, from wire.Contact) (last wire.Place, news int, room bool) {
	room = true
	for i := range pulled.Copies {
		c := &pulled.Copies[i]
		last = wire.Place{Point: c.Record.Key().Point(r.env.Network, c.Home), Owner: c.Record.Version().Owner}
		if !r.Ball().Has(last.Point) {
			continue
		}
		_, update := r.server.Get(last.Point, last.Owner)
		fresh, err := r.server.Hold(c, last.Point, from)
		if errors.Is(err, disk.ErrFailed) {
			if room = false; r.catchUp.round != nil {
				r.catchUp.round.unwritten = true
			}
		}
		if room = room && !errors.Is(err, storage.ErrFull); !fresh {
			continue
		}
		if news++; update {
			r.fedBy(from, len(c.Record.Signed()))
		} else {
			r.heir.pulled(last.Point)
		}
	}
	return last, news, room
}

// fedBy books an update that a neighbour has given us. The quota bounds the new copies that a liar can invent, but not
// the new versions. So a neighbour who keeps replacing our whole store is rested between sessions. They are
// not cut short, since it may be honest, and have honest records among those of an owner who never stops.
func (r *Repairer) fedBy(from wire.Contact, bytes int) {
	account, _ := r.accounts.Get(from.Key)
	account.fed.Spend(r.env.Now(), timeToEarn(bytes, allowance*max(r.server.Bytes(), minAllowance)))
	if account.fed.Forgive(r.env.Now(), allowancePeriod) == allowancePeriod {
		account.resting = r.env.Now().Add(rest)
	}
	r.accounts.Put(from.Key, account)
}

// timeToEarn returns how long so many bytes take, for one who gets share of them in each allowancePeriod.
func timeToEarn(bytes, share int) time.Duration {
	return time.Duration(float64(allowancePeriod) * float64(bytes) / float64(share))
}
