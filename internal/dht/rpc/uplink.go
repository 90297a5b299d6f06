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

// The ranks. Strangers rank between heavy and light, by how much they have had, and lower with their writes and repair.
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
	// The peer's own calls keep one part in callShare, and answers may have what its background work leaves of the
	// rest. They are over half of all that lookups cost. A refusal wastes the request and causes retries, whereas a
	// call that is turned away at its own peer has cost nothing.
	callShare = 4
	// However many lookups there are, the peer's own background work may have one part in backgroundShare, its answers to
	// others' repair one in repairShare, and those to their publishes and renewals one in writeShare. Repair has a part
	// to itself because writes fail and are repeated until it is done.
	backgroundShare, repairShare, writeShare = 4, 8, 6
	// While its records would lapse at that rate, its background work may have one part in pressedShare. That leaves
	// answers as much as calls.
	pressedShare = 2
	// The answers to publishes may have one part in publishShare if lookups leave that.
	publishShare = 2
	// Writers' retries may have one part in writeRetryShare of a cap that others want. A round takes about roundBytes.
	writeRetryShare, roundBytes = 8, jobBytes / 2
	// Saying no may take one part in noticeShare, out of the answers'. Whoever is not told takes the peer for dead.
	noticeShare = 10
)

// A Need is how soon a stranger's request is served when the cap is full.
type Need uint8

// The needs, from the least.
const (
	Repairing Need = iota
	Renewing
	// Publishing gives way to lookups, since a reader whom the holders turn away hears only liars.
	Publishing
	Usual
	Urgent
)

// needOf returns the need of a request that is not urgent. The purpose is only the sender's word.
// One who calls its work a lookup gets what a lookup would.
func needOf(purpose wire.Purpose) Need {
	switch {
	case purpose == wire.ForRepair:
		return Repairing
	case purpose == wire.ForRenewal:
		return Renewing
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
	// retries is run up by the rounds that its writers repeat.
	retries timer.Bucket
	// roll and bulkRoll are run up by the pings of roll calls, and half by all that is sent, against half of the cap.
	roll, bulkRoll, half timer.Bucket
	// Every answer is booked in all. Those to a request with a pass are in proven too, and get the better rank of the two.
	all, proven ledger
	// regulars are the hosts that have been answered with their pass while the cap had room to spare. They have
	// shares of their own, so hosts that come in a flood, however many, cannot shut out those who were there before.
	regulars      recent.Map[netip.AddrPort, struct{}]
	regularShares shares
}

// shares are what some strangers have had together, of the parts of the cap that are kept for them.
type shares struct{ answers, repair, writes, publishing timer.Bucket }

func (s *shares) spend(now time.Time, need Need, d time.Duration) {
	s.answers.Spend(now, d*callShare/(callShare-1))
	switch need {
	case Repairing:
		s.repair.Spend(now, d*repairShare)
	case Renewing:
		s.writes.Spend(now, d*writeShare)
	case Publishing:
		s.writes.Spend(now, d*writeShare)
		s.publishing.Spend(now, d*publishShare)
	}
}

// used returns how far ahead of their share the answers to a need are.
func (s *shares) used(now time.Time, need Need) Rank {
	owed := func(b *timer.Bucket) Rank { return Rank(b.Forgive(now, time.Duration(NewWork))) }
	switch need {
	case Repairing:
		return owed(&s.repair)
	case Renewing:
		return owed(&s.writes)
	case Publishing:
		return min(owed(&s.writes), max(owed(&s.publishing), owed(&s.answers)))
	}
	return owed(&s.answers)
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
	rank := light - Rank(weight*float64(light-heavy))
	switch need {
	case Repairing:
		rank /= 2
	case Renewing, Publishing:
		rank = rank * 3 / 4
	case Urgent:
		rank += urgency
	}
	if from.used(now, need) < rank {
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

// SentInBackground books a request that Send has let through against background work's one part in share.
func (u *Uplink) SentInBackground(now time.Time, bytes, share int) {
	if u == nil {
		return
	}
	u.background.Spend(now, u.time(bytes)*time.Duration(share))
	u.takeFromAnswers(now, bytes)
}

// takeFromAnswers books bytes that must not come out of the share of the peer's own calls.
func (u *Uplink) takeFromAnswers(now time.Time, bytes int) {
	for _, s := range [...]*shares{&u.all.shares, &u.proven.shares, &u.regularShares} {
		s.spend(now, Usual, u.time(bytes))
	}
}

// MayRewrite reports whether a writer may ask a home once more, and if so books that.
func (u *Uplink) MayRewrite(now time.Time) bool {
	if u.Wait(now, spare) == 0 {
		return true
	}
	if Rank(u.retries.Owed(now)) >= NewWork {
		return false
	}
	u.retries.Spend(now, u.time(roundBytes)*writeRetryShare)
	return true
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
	u.half.Forgive(now, 2*time.Duration(Anything))
	u.half.Spend(now, 2*u.time(bytes))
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
	u.notices.Spend(now, u.time(bytes)*noticeShare)
	u.takeFromAnswers(now, bytes)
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
