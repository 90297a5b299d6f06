package publish

import (
	"cmp"
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A copy of a data folder has been moved, or is a backup, and only holders can tell which. Until enough of them have,
// the peer signs nothing that would rank above a word which a backup lacks. That ends by itself after the longest
// lifetime, when any version with such a word has expired.

// copyKey is where the copyNote is, on the shelf disk.Peers.
const copyKey = "copy-of-ledger"

// originalWait is how long the backlog waits for the peer's last address record, which is as long as any lookup takes.
const originalWait = 10 * time.Second

// countedMembers is up to how many the members are counted one by one.
const countedMembers = 2 * membership.HomeSize

var (
	// ErrMayBeBackup means that an offer is not renewed for now.
	ErrMayBeBackup = errors.New("this data folder is a copy, and members who have not answered may hold a later " +
		"version; give it again if it is current")
	// ErrMissing means that an offer is no longer published.
	ErrMissing = errors.New("this data folder is a backup, and the node stopped renewing this after that was made; " +
		"give it again, or withdraw it")
)

// A copyNote is kept from a start on a copy or an empty disk until the doubt is over. Times are in Unix milliseconds.
type copyNote struct {
	// Made is the date of the copy's last version. Whatever it lacks is later. It is 0 if there is no doubt.
	Made int64 `json:"made"`
	// Online is from when on it has signed anything. Whatever it lacks is earlier.
	Online int64 `json:"online,omitempty"`
	// RanUntil is the date of the latest version that holders have shown from in between.
	RanUntil int64 `json:"ran_until,omitempty"`
	// Members is the most that it has known of while they were few. Its lists forget those who are off for hours.
	Members int `json:"members,omitempty"`
}

// copyState is what the publisher knows about the folder that it runs on.
type copyState struct {
	copyNote
	// lastIssued is the date of the last version among the rows from the disk.
	lastIssued int64
	// asking says that holders are being asked for the peer's address record.
	asking bool
	// warned says that the log has told of an offer that was set aside.
	warned bool
	// heard says that too few members were silent at the last Review for a later word to be likely with those alone.
	heard bool
	round round
}

func (c *copyState) inDoubt() bool { return c.Made > 0 }

func (c *copyState) entry() disk.Entry {
	if !c.inDoubt() {
		return disk.Entry{Shelf: disk.Peers, Key: copyKey}
	}
	return noteEntry(copyKey, c.copyNote)
}

// beginDoubt takes a start on a disk that may lack words. A copy of a copy lacks what either does.
func (p *Publisher) beginDoubt() {
	note := copyNote{Made: max(p.copy.lastIssued, 1), Members: p.copy.Members}
	if p.copy.inDoubt() {
		note.Made = min(note.Made, p.copy.Made)
	}
	p.noteCopy(note)
	p.beginRound()
}

func (p *Publisher) noteCopy(note copyNote) {
	if note != p.copy.copyNote {
		p.copy.copyNote = note
		p.Journal.Write(p.copy.entry())
	}
}

// reviewCopy follows the members, and ends the doubt in time.
func (p *Publisher) reviewCopy() {
	now, agreed := p.env.AgreedNow()
	if !p.copy.inDoubt() || !agreed || p.awaitsOriginal() {
		return
	}
	note := p.copy.copyNote
	heard := p.hearsNetwork()
	if p.Finder.Directory.Size() <= countedMembers {
		answering, known := p.Attendance()
		note.Members = max(note.Members, known)
		silent := note.Members - answering
		heardMost := heard && float64(silent) < threat.Plenty*float64(note.Members)
		heard = p.View().Lists == view.Mature && (silent <= 0 || heardMost)
	}
	if now.Sub(time.UnixMilli(note.Online)) > p.env.Rules.MaxLifetime {
		note = copyNote{}
	}
	mayRise := note == copyNote{} || (heard && !p.copy.heard)
	p.copy.heard = heard
	p.noteCopy(note)
	p.reviewRound()
	if mayRise && p.shelf.totals.Waiting+p.shelf.leased.Len() > 0 {
		p.Resume()
	}
}

// copiedAt returns [ledger.Setting.CopiedAt] for e.
func (p *Publisher) copiedAt(e *entry) time.Time {
	if !p.doubts(e) || (p.copy.heard && e.confirmation < unconfirmed) {
		return time.Time{}
	}
	return time.UnixMilli(p.copy.Made)
}

// doubts reports whether e may lack a word of the user's.
func (p *Publisher) doubts(e *entry) bool {
	return p.copy.inDoubt() && (e.key.Kind == record.Provider || e.key.Kind == record.Pointer)
}

// mayUndo reports whether a would rank the user's offer above a word that unheard holders may have. A lot goes by the
// audits and by who answers at all, and any other attempt needs its own holders to vouch for the row.
func (a *attempt) mayUndo() bool {
	inDoubt := a.p.doubts(a.entry) && !a.p.roundClears(a.entry)
	if a.call > 0 || a.vouched || !inDoubt {
		return false
	}
	s := a.p.settingFor(a.entry)
	return a.entry.LiftsOffer(s) && (a.lot == nil || !s.CopiedAt.IsZero())
}

// vouches reports whether a quorum of holders without doubt have answered, or every member of a small community.
func (q *inquiry) vouches() bool {
	if q.sure >= record.Quorum {
		return true
	}
	_, known := q.p.Attendance()
	answered := q.answered
	if _, listed := q.p.Member(q.p.env.Self.Position); listed {
		answered++
	}
	return answered >= max(known, q.p.copy.Members)
}

// Holders forget a withdrawal, and the owner does too. But a peer that runs renews its offers. So if it has run on
// after a backup, lately enough for holders to keep its renewals, then an offer of which they have none has been ended.

// noteOriginal takes a genuine version that a holder has shown.
func (p *Publisher) noteOriginal(r record.Record) {
	note, issued := p.copy.copyNote, r.Issued().UnixMilli()
	before := p.online.IsZero() || issued < cmp.Or(note.Online, p.onlineByPeers.UnixMilli())
	if p.copy.inDoubt() && before && issued > max(p.copy.lastIssued, note.RanUntil) {
		note.RanUntil = issued
		p.noteCopy(note)
	}
}

// seemsEnded reports whether holders should have a renewal of an offer in the row, and the peer knows of none.
func (a *attempt) seemsEnded() bool {
	c := &a.p.copy
	if a.call > 0 || c.RanUntil == 0 {
		return false
	}
	return a.entry.LacksRenewal(a.p.setting(), time.UnixMilli(c.Made), time.UnixMilli(c.RanUntil))
}

// awaitsOriginal reports whether holders are being asked for the peer's last address record, which shows until when it
// has run. The next one replaces that, so it is asked for before the backlog signs anything.
func (p *Publisher) awaitsOriginal() bool {
	c := &p.copy
	if c.asking || !c.inDoubt() || c.Online > 0 {
		return c.asking
	}
	p.noteOnline()
	c.asking = true
	key, job := record.AddressOf(p.env.Self.Key), p.backlogJob(false)
	get := p.ownVersion(key.Point(p.env.Network, 0))
	end := func(bool) {
		note := c.copyNote
		note.Online, c.asking, job.Over = p.onlineByPeers.UnixMilli(), false, true
		p.noteCopy(note)
	}
	if c.lastIssued == 0 {
		end(false) // An empty disk has no offer to bring back.
		return false
	}
	l := p.Finder.Start(job, lookup.Plan{
		Point: get.Point, Question: func(*lookup.Peer, bool) wire.Request { return get }, Done: end,
		Heard: func(holder *lookup.Peer, _ wire.Request, reply wire.Body) {
			if answer, ok := reply.(*wire.Answer); ok {
				holder.Outcome, holder.Replica = lookup.Routed, answer.Replica
				if len(answer.Records) > 0 && p.isOwn(key, answer.Records[0]) {
					p.noteOriginal(answer.Records[0])
				}
			}
		},
	})
	p.env.After(originalWait, func() {
		if c.asking {
			l.Stop()
			end(false)
		}
	})
	return c.asking
}

// setAside stops publishing e's offer.
func (p *Publisher) setAside(e *entry) {
	if !p.copy.warned {
		p.copy.warned = true
		p.env.Warn("this data folder is a backup, and has offers that the node stopped renewing after that was made; " +
			"they are not published until you provide them, or share their folder, again")
	}
	e.SetAside()
	p.write(e)
}
