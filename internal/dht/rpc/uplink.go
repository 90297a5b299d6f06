package rpc

import (
	"math"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// CapSpan is the span over which an Uplink keeps its cap. It holds for every
	// longer one too.
	CapSpan = 30 * time.Second
	// MinCap is the least that a peer can join and look up with, in bytes a second.
	MinCap = 20_000
)

// A Rank is how far ahead of the cap the peer may be for something to be sent.
// So the lower ranks stop first, and leave what there is to the higher.
type Rank time.Duration

// The ranks. Strangers rank between heavy and light, by how much they have had, and half as high with their background work.
const (
	// spare is for the peer's own background work, beyond its share. It gets what nobody else wants.
	spare = heavy / 2
	heavy = Rank(250 * time.Millisecond)
	light = Rank(750 * time.Millisecond)
	// urgency is how much higher a stranger's urgent request ranks than its others. That keeps it below the peer's own work.
	urgency = Rank(200 * time.Millisecond)
	// bulkWork is over a convoyTime below NewWork, so that bulk lookups leave a single one room to begin at once.
	bulkWork = NewWork - Rank(convoyTime+150*time.Millisecond)
	NewWork  = Rank(time.Second)
	Requests = Rank(1750 * time.Millisecond)
	// owed is for their own share. A queue of requests keeps the peer a datagram past Requests.
	owed     = Rank(1900 * time.Millisecond)
	Anything = Rank(2 * time.Second)
)

const (
	// A source grows heavier while it takes more than one part in fairShare of the
	// cap, and its subnet at four times that. They can get no heavier than heaviest.
	fairShare, heaviest = 64, 30 * time.Second
	// Strangers may have one part in answerShare, however much the peer has to send. Answers are about half of
	// all that lookups cost, so with less, peers whose caps are full would all ask and ask again, and few would answer.
	// Background work may have one part in backgroundShare, however many lookups there
	// are: the peer's own has that part of the cap, and that of strangers has that part of their share.
	answerShare, backgroundShare = 2, 4
	// Strangers' publishes may have one part in publishShare of their share, however many lookups there are.
	publishShare = 3
	// Saying no may take one part in noticeShare. With the other shares that would leave the peer's own calls too
	// little, so while none can begin it takes one part in leanNoticeShare.
	noticeShare, leanNoticeShare = 10, 40
)

// A Need is how soon a stranger's request is served when the cap is full.
type Need uint8

// The needs, from the least.
const (
	Background Need = iota
	// Publishing gives way to lookups, since a reader whom the holders turn away hears only liars.
	Publishing
	Usual
	Urgent
)

// needOf returns the need of a request that is not urgent. The purpose is only the sender's word.
// One who calls its work a lookup gets what a lookup would.
func needOf(purpose wire.Purpose) Need {
	switch {
	case purpose.Background():
		return Background
	case purpose == wire.ForPublish:
		return Publishing
	}
	return Usual
}

// An Uplink keeps all that a peer sends under a cap. A nil Uplink has no cap.
type Uplink struct {
	rate                 time.Duration // in bytes a second, so as to divide by it
	sent, notices, begun timer.Bucket
	// background is run up by the requests of the peer's own background work.
	background timer.Bucket
	// Every answer is booked in all. Those to a request with a pass are in proven too, and get the better rank of the two.
	all, proven ledger
	// regulars are the hosts that have been answered with their pass while the cap had room to spare. They have
	// shares of their own, so hosts that come in a flood, however many, cannot shut out those who were there before.
	regulars      recent.Map[netip.AddrPort, struct{}]
	regularShares shares
}

// shares are what some strangers have had together, of the parts of the cap that are kept for them.
type shares struct{ answers, background, publishing timer.Bucket }

func (s *shares) spend(now time.Time, need Need, d time.Duration) {
	s.answers.Spend(now, d*answerShare)
	switch need {
	case Background:
		s.background.Spend(now, d*answerShare*backgroundShare)
	case Publishing:
		s.publishing.Spend(now, d*answerShare*publishShare)
	}
}

// A ledger is what strangers have had: together, and by source and subnet.
type ledger struct {
	shares
	sources recent.Map[netip.AddrPort, timer.Bucket]
	subnets recent.Map[network.Subnet, timer.Bucket]
}

func newLedger() ledger {
	return ledger{sources: recent.New[netip.AddrPort, timer.Bucket](sources / 4), subnets: recent.New[network.Subnet, timer.Bucket](sources / 4)}
}

func (l *ledger) rank(now time.Time, addr netip.AddrPort, need Need, from *shares) Rank {
	source, _ := l.sources.Get(addr)
	subnet, _ := l.subnets.Get(network.SubnetOf(addr.Addr()))
	weight := float64(source.Forgive(now, heaviest)+subnet.Forgive(now, heaviest)) / float64(2*heaviest)
	rank, share := light-Rank(weight*float64(light-heavy)), &from.answers
	switch need {
	case Background:
		rank, share = rank/2, &from.background
	case Publishing:
		rank = rank * 3 / 4
		if from.publishing.Forgive(now, time.Duration(NewWork)) < share.Owed(now) {
			share = &from.publishing
		}
	case Urgent:
		rank += urgency
	}
	if Rank(share.Forgive(now, time.Duration(NewWork))) < rank {
		return owed
	}
	return rank
}

// book takes an answer that uses the whole cap for d.
func (l *ledger) book(now time.Time, addr netip.AddrPort, need Need, d time.Duration) {
	key := network.SubnetOf(addr.Addr())
	source, _ := l.sources.Get(addr)
	subnet, _ := l.subnets.Get(key)
	source.Forgive(now, heaviest)
	subnet.Forgive(now, heaviest)
	l.spend(now, need, d)
	source.Spend(now, d*fairShare)
	subnet.Spend(now, d*fairShare/4)
	l.sources.Put(addr, source)
	l.subnets.Put(key, subnet)
}

// NewUplink returns an Uplink for so many bytes a second, or nil for 0.
func NewUplink(limit int) *Uplink {
	if limit == 0 {
		return nil
	}
	// Bytes are earned a little more slowly, so that a burst fits in that span too.
	const burst = time.Duration(Anything) + 100*time.Millisecond
	return &Uplink{
		rate: time.Duration(float64(limit) * float64(CapSpan) / float64(CapSpan+burst)),
		all:  newLedger(), proven: newLedger(),
		regulars: recent.New[netip.AddrPort, struct{}](sources / 4),
	}
}

// Wait returns how long it is until something of the given rank may be sent.
func (u *Uplink) Wait(now time.Time, r Rank) time.Duration {
	if u == nil {
		return 0
	}
	return max(u.sent.Forgive(now, 2*time.Duration(Anything))-time.Duration(r), 0)
}

// WaitToBegin returns how long it is until the bytes that jobs have set aside are within the given rank.
func (u *Uplink) WaitToBegin(now time.Time, r Rank) time.Duration {
	if u == nil {
		return 0
	}
	return max(u.begun.Forgive(now, 2*time.Duration(Anything))-time.Duration(r), 0)
}

// Yields returns for how long background work must leave the cap to lookups: the peer's own, and those that it answers.
func (u *Uplink) Yields(now time.Time) time.Duration {
	if u == nil {
		return 0
	}
	return min(u.Wait(now, spare), max(u.background.Forgive(now, time.Duration(NewWork))-time.Duration(spare), 0))
}

// SentInBackground books a request that Send has let through against the share of background work.
func (u *Uplink) SentInBackground(now time.Time, bytes int) {
	if u != nil {
		u.background.Spend(now, u.time(bytes)*backgroundShare)
	}
}

// Send books a datagram, unless it would break the cap.
func (u *Uplink) Send(now time.Time, bytes int) bool {
	if u == nil {
		return true
	}
	if u.Wait(now, Anything) > 0 {
		return false
	}
	u.sent.Spend(now, u.time(bytes))
	return true
}

// Begin sets bytes aside for a lookup or a publish. It sends little at first, so if only what is sent counted,
// far more would begin than can finish.
func (u *Uplink) Begin(now time.Time, bytes int) {
	if u != nil {
		u.begun.Spend(now, u.time(bytes))
	}
}

// End gives back those that a job has not sent, if any.
func (u *Uplink) End(now time.Time, unsent int) {
	if u != nil && unsent > 0 {
		u.begun.Forgive(now, max(u.begun.Owed(now)-u.time(unsent), 0))
	}
}

// Admits reports whether there is room to answer addr. One source can use all that the others leave, and no more.
func (u *Uplink) Admits(now time.Time, addr netip.AddrPort, proven bool, need Need) bool {
	if u == nil {
		return true
	}
	rank := u.all.rank(now, addr, need, &u.all.shares)
	if proven {
		rank = max(rank, u.proven.rank(now, addr, need, &u.proven.shares))
	}
	if _, regular := u.regulars.Get(addr); regular && proven {
		rank = max(rank, u.proven.rank(now, addr, need, &u.regularShares))
	}
	return u.Wait(now, rank) == 0
}

// Answered books a reply that Send has let through against those who asked.
func (u *Uplink) Answered(now time.Time, addr netip.AddrPort, proven bool, need Need, bytes int) {
	if u == nil {
		return
	}
	u.all.book(now, addr, need, u.time(bytes))
	if !proven {
		return
	}
	u.proven.book(now, addr, need, u.time(bytes))
	if _, regular := u.regulars.Get(addr); regular || u.Wait(now, spare) == 0 {
		u.regulars.Put(addr, struct{}{})
		u.regularShares.spend(now, need, u.time(bytes))
	}
}

// Notifies reports whether so many bytes may go on telling a stranger no.
func (u *Uplink) Notifies(now time.Time, bytes int) bool {
	if u == nil {
		return true
	}
	if u.notices.Forgive(now, 2*burst) >= burst {
		return false
	}
	share := noticeShare
	if Rank(u.sent.Owed(now)) > NewWork {
		share = leanNoticeShare
	}
	u.notices.Spend(now, u.time(bytes)*time.Duration(share))
	return true
}

// Takes returns how long so many bytes take at the cap.
func (u *Uplink) Takes(bytes int) time.Duration {
	if u == nil {
		return 0
	}
	return u.time(bytes)
}

// Carries returns how many bytes the cap lets through in d.
func (u *Uplink) Carries(d time.Duration) int {
	if u == nil {
		return math.MaxInt32
	}
	return int(min(float64(u.rate)*d.Seconds(), math.MaxInt32))
}

func (u *Uplink) time(bytes int) time.Duration { return time.Duration(bytes)*time.Second/u.rate + 1 }
