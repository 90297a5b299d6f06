package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/testseed"
)

// The model plays random histories of one key on a real Row and real records. The holders are two sides of a network,
// each of which acts as one. An oracle that knows only what was asked and acknowledged says what readers must get.

const (
	steps       = 24
	maxLifetime = 48 * time.Hour
)

var histories = flag.Int("histories", 4000, "how many histories the model plays")

func TestTheLastAcknowledgedWordWinsInEveryHistory(t *testing.T) {
	t.Parallel()
	var seen coverage
	for seed := range uint64(*histories) {
		for _, images := range []bool{false, true} {
			m := newModel(seed, mutant{}, &seen)
			m.images = images
			if fault := m.play(); fault != "" {
				t.Fatalf("seed %d, with images %t: %s, after\n%s", seed, images, fault, strings.Join(m.log, "\n"))
			}
		}
	}
	t.Logf("%+v", seen)
	if min(seen.learned, seen.displaced, seen.insisted) < 2**histories/100 || seen.judged < 4*seen.excused {
		t.Error("the histories do not try what they should")
	}
}

func TestTheModelCatchesEachMutant(t *testing.T) {
	t.Parallel()
	for name, weakened := range map[string]mutant{
		"a renewal is numbered by the clock":            {clockNumbers: true},
		"holders drop a displaced version":              {noDisplaced: true},
		"the owner ignores what holders show":           {noLearning: true},
		"a new word gives way to an older, higher edit": {noInsisting: true},
	} {
		caught := false
		for seed := uint64(0); seed < uint64(*histories) && !caught; seed++ {
			caught = newModel(seed, weakened, new(coverage)).play() != ""
		}
		if !caught {
			t.Errorf("no history fails if %s", name)
		}
	}
}

type mutant struct{ clockNumbers, noDisplaced, noLearning, noInsisting bool }

type coverage struct{ learned, displaced, insisted, judged, excused int }

// A call is one word as the oracle knows it. Its port is unique, and 0 if it offers nothing.
type call struct {
	writer record.Writer
	port   byte
	// until is zero for an offer that is renewed.
	at, until    time.Time
	acknowledged bool
	// together says that it was acknowledged at once, while the owner could hear every holder.
	together bool
	// unprotected says that all holders have dropped it in due course, so that a backup may undo it.
	unprotected bool
	// plainEnds is when its last plain version expires. That does not tell a disk without any offer to renew it.
	plainEnds time.Time
}

// An image is the owner's disk, with the calls that it has had.
type image struct {
	text  string
	calls []*call
}

type side struct {
	held      record.Record
	displaced []record.Record
}

type model struct {
	mutant
	*coverage
	dice *rand.Rand
	log  []string
	now  time.Time

	row Row
	// confirmed says that holders have signed for a version since the row was loaded.
	confirmed bool
	// known are the calls that the owner has had since it last lost its disk, or that were on the backup.
	known   []*call
	backups []image
	// images says that the owner cannot tell a restore from a restart. Otherwise copiedAt is as in a Setting, until
	// doubtEnds.
	images              bool
	copiedAt, doubtEnds time.Time

	ip netip.AddrPort
	// offset is the error of the owner's clock, which peers refuse.
	offset time.Duration

	sides  [2]side
	at     int
	healed bool

	calls []*call
	// These say what has happened to the owner.
	restored, moved, lostOffer bool
	// skewed says that a word got its edit from a clock that its peers shared, and that was fast.
	skewed bool
}

var keys = identity.NewKeyring(identity.Secret{1})

// unsigned stands in for signatures, which would be most of the time.
type unsigned struct{ identity.Keyring }

func (unsigned) Sign([]byte) identity.Signature { return identity.Signature{} }

func newModel(seed uint64, m mutant, seen *coverage) *model {
	return &model{
		mutant: m, coverage: seen, dice: rand.New(rand.NewPCG(testseed.Mix(seed), 0)), healed: true,
		now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), ip: netip.MustParseAddrPort("192.0.2.1:7500"),
		backups: []image{{}},
	}
}

func (m *model) play() (fault string) {
	for range steps {
		m.step()
		m.work()
		m.pass(time.Second)
		if m.healed && m.offset == 0 {
			if fault := m.judge(m.reads(), false); fault != "" {
				return fault
			}
		}
	}
	m.note("the owner stops, and the network heals")
	m.heal()
	if fault := m.judge(m.reads(), true); fault != "" {
		return fault
	}
	m.note("the owner starts")
	m.offset = 0
	m.load(m.disk())
	m.work()
	return m.judge(m.reads(), false)
}

func (m *model) note(what ...any) {
	m.log = append(m.log, m.now.Format("Jan 2 15:04:05 ")+fmt.Sprint(what...))
}

func (m *model) step() {
	lifetime := []time.Duration{time.Minute, time.Hour, 24 * time.Hour}[m.dice.IntN(3)]
	gateway := record.Router + record.Writer(m.dice.IntN(2))
	switch m.dice.IntN(17) {
	case 0, 1:
		m.say(record.User, lifetime, true)
	case 2:
		m.say(record.User, lifetime, false)
	case 3:
		m.say(record.Everyone, 0, false)
	case 4, 5:
		m.say(gateway, lifetime, false)
	case 6:
		m.say(gateway, 0, false)
	case 7, 8:
		m.run([]time.Duration{time.Minute, 40 * time.Minute, 13 * time.Hour, 8 * 24 * time.Hour}[m.dice.IntN(4)])
	case 9:
		m.note("a crash, and a time off")
		m.pass([]time.Duration{0, time.Hour, 30 * time.Hour}[m.dice.IntN(3)])
		m.load(m.disk())
	case 10:
		m.note("backup ", len(m.backups))
		m.backups = append(m.backups, m.disk())
	case 11, 12:
		i := m.dice.IntN(len(m.backups))
		m.note("restore ", i)
		m.restored = true
		m.load(m.backups[i])
		m.copiedAt, m.doubtEnds = time.UnixMilli(1), m.now.Add(maxLifetime)
		if !m.row.Version.IsZero() {
			m.copiedAt = m.row.Version.Issued()
		}
	case 13:
		m.move()
	case 14:
		m.healed, m.at = false, 1-m.at
		m.note("a partition, with the owner on side ", m.at)
	case 15:
		m.note("heal")
		m.heal()
	case 16:
		m.offset = []time.Duration{0, 0, 72 * time.Hour, -72 * time.Hour}[m.dice.IntN(4)]
		m.note("a start with a clock that is ahead by ", m.offset)
		m.load(m.disk())
	}
}

func (m *model) move() {
	m.ip, m.moved = netip.AddrPortFrom(m.ip.Addr().Next(), 7500), true
	m.note("move to ", m.ip)
}

func (m *model) disk() image { return image{m.row.Encode(false), slices.Clone(m.known)} }

func (m *model) load(from image) {
	m.row, m.known, m.confirmed = Row{}, slices.Clone(from.calls), false
	if from.text != "" {
		m.row, _, _ = Decode(from.text)
	}
	_, renews := m.row.renewedOffer()
	m.lostOffer = m.lostOffer || !renews
}

func (m *model) setting() Setting {
	s := Setting{Now: m.now.Add(m.offset), IPs: record.IPs{m.ip}, MaxLifetime: maxLifetime, Confirmed: m.confirmed && m.healed}
	if !m.images && !s.Confirmed && m.now.Before(m.doubtEnds) {
		s.CopiedAt = m.copiedAt
	}
	return s
}

// say gives a word, which offers nothing if it has no lifetime.
func (m *model) say(writer record.Writer, lifetime time.Duration, renew bool) {
	c := &call{writer: writer, at: m.now}
	var offers []Offer
	if lifetime > 0 {
		c.port = byte(len(m.calls) + 1)
		offer := Offer{Addresses: [][]byte{{4, 0, 0, 0, 0, 6, 0, c.port}}, Lifetime: lifetime, Renew: renew}
		if !renew {
			if m.offset != 0 {
				return // Its end would be by the wrong clock. The tests of whole peers have that.
			}
			c.until = m.now.Add(lifetime)
			offer.Until = c.until.UnixMilli()
		}
		offers = append(offers, offer)
	}
	m.note("writer ", writer, " says port ", c.port, " for ", lifetime, ", renewed: ", renew)
	// A clock that peers refuse is corrected by theirs. One that they share can put an edit in the future.
	date := Date{Time: m.now, Agreed: m.offset == 0}
	if m.healed && m.offset == 0 && m.dice.IntN(12) == 0 {
		date.Time, m.skewed = m.now.Add(5*time.Minute), true
		m.note("that edit is five minutes ahead")
	}
	m.row.Say(writer, offers, date)
	if m.noInsisting {
		m.load(m.disk())
	}
	m.calls, m.known = append(m.calls, c), append(m.known, c)
	m.work()
	c.together = m.healed && c.acknowledged
}

// run lets time pass with the owner at work.
func (m *model) run(d time.Duration) {
	m.note("run for ", d)
	for end := m.now.Add(d); m.now.Before(end); m.work() {
		wait := end.Sub(m.now)
		// Short records lapse between two looks, which spares the model thousands of renewals.
		if _, next := m.row.Due(m.setting(), 0); !next.IsZero() {
			wait = min(wait, max(next.Sub(m.setting().Now), d/16))
		}
		m.pass(wait)
	}
}

// pass lets time pass, in which holders drop what is over.
func (m *model) pass(d time.Duration) {
	m.now = m.now.Add(d)
	for i, s := range m.sides {
		if s.held.IsZero() || m.now.Before(s.held.Keep().Add(network.Skew)) {
			continue
		}
		m.sides[i] = side{}
		for _, c := range m.calls {
			c.unprotected = c.unprotected || c.acknowledged
		}
	}
}

func (m *model) heal() {
	m.healed = true
	a, b := m.sides[0].held, m.sides[1].held
	m.store(&m.sides[0], b)
	m.store(&m.sides[1], a)
}

// store is what a holder does with a version. It returns what it shows the owner in reply.
func (m *model) store(s *side, r record.Record) (shown []record.Record) {
	if r.IsZero() {
		return nil
	}
	before := s.held
	if r.Supersedes(before) {
		s.held = r
	}
	if !m.noDisplaced {
		s.displaced = s.held.Displaces(append(s.displaced, before, r)...)
		m.displaced += len(s.displaced)
	}
	if !before.IsZero() && (before.Seq() >= r.Seq() || before.Keep().After(r.Keep())) {
		shown = append(shown, before)
	}
	return append(shown, s.displaced[:min(len(s.displaced), 1)]...)
}

// work is the publisher: it signs what is due, and offers its version to all holders within reach, as a publish or an
// audit does, until they show nothing new.
func (m *model) work() {
	if m.offset != 0 {
		return
	}
	m.row.Redate(Date{Time: m.now, Agreed: true})
	for round := 0; ; round++ {
		if round > 20 {
			panic("the owner does not come to rest:\n" + strings.Join(m.log, "\n"))
		}
		if task, _ := m.row.Due(m.setting(), 0); task >= Renew && !m.inquire() {
			return
		}
		if task, _ := m.row.Due(m.setting(), 0); task >= Renew {
			m.sign()
		}
		if m.row.Version.IsZero() || !m.now.Before(m.row.Version.Keep()) {
			return
		}
		if version := m.row.Version; !m.offer(version) {
			m.row.Reach(version, Saved, m.setting())
			for _, c := range m.known {
				c.acknowledged = true
			}
			if m.confirmed {
				return
			}
			m.confirmed = true
		}
	}
}

func (m *model) sign() {
	s := m.setting()
	d := m.row.Draft(s, s.Now)
	if d.Key.Kind = record.Provider; m.clockNumbers {
		d.Seq = max(d.Seq, record.SeqAt(m.now))
	}
	version, err := d.Sign(network.ID{}, unsigned{keys})
	if err != nil {
		panic(err)
	}
	m.row.Sign(version, s)
}

func (m *model) offer(version record.Record) (news bool) {
	for i := range m.sides {
		if !m.healed && i != m.at {
			continue
		}
		for _, shown := range m.store(&m.sides[i], version) {
			edits := m.row.edits()
			if shown.IsZero() || shown == version || m.noLearning || !m.row.Learn(shown, m.setting()) {
				continue
			}
			news = true
			m.learned++
			if slices.ContainsFunc(m.row.Words, func(w Word) bool { return w.Fresh() && w.Edit > edits[w.Writer] }) {
				m.insisted++
			}
		}
	}
	return news
}

// reads returns the version that readers get, if it is live.
func (m *model) reads() (r record.Record) {
	if held := m.sides[0].held; !held.IsZero() && held.Live(m.now) {
		return held
	}
	return r
}

// last returns the acknowledged call that stands for a writer, which may be a withdrawal, or nil.
func (m *model) last(writer record.Writer) *call {
	for _, c := range slices.Backward(m.calls) {
		if c.acknowledged && (c.writer == writer || c.writer == record.Everyone) {
			return c
		}
	}
	return nil
}

// judge returns what is wrong with the version that readers get. If the owner has been off since the network healed,
// only the user's word is promised, and only for two weeks, or one after the restore of an image.
func (m *model) judge(r record.Record, ownerOff bool) string {
	// An owner whose disk has nothing left under the key takes no more part than one that is off.
	ownerOff = ownerOff || !m.row.Guards(m.now)
	if !r.IsZero() && !ownerOff && !r.IsAt(record.IPs{m.ip}) {
		return "readers get an address that the owner has left"
	}
	protected := record.MaxLag
	if m.images && m.restored {
		protected = programLag
	}
	for writer := record.User; writer < record.Writers; writer++ {
		want, got := m.last(writer), portIn(r, writer)
		if want == nil || (ownerOff && (writer != record.User || m.now.Sub(want.at) >= protected)) {
			continue
		}
		if m.mayBeUndone(want) {
			m.excused++
			continue
		}
		m.judged++
		ended := want.port == 0 || (!want.until.IsZero() && !m.now.Before(want.until))
		switch {
		case got != 0 && got != want.port:
			return fmt.Sprintf("writer %d has port %d, and its last word was %d", writer, got, want.port)
		case got != 0 && ended && !ownerOff:
			return fmt.Sprintf("port %d has outlasted its lifetime", got)
		case got == 0 && !ended && !m.mayLapse(want, ownerOff):
			return fmt.Sprintf("port %d is lost", want.port)
		}
	}
	return ""
}

// mayBeUndone reports whether c is beyond what any design can keep: the owner's disk lacks it, and holders have dropped
// it in due course. Or an earlier word has an edit from the future, and the owner heard of that only in a later life.
func (m *model) mayBeUndone(c *call) bool {
	return m.restored && (c.unprotected || (m.skewed && !c.together))
}

// mayLapse reports whether an offer may be missing because nobody has been there to renew it, or because it is a lease
// that the owner knows only from a record, and has moved since.
func (m *model) mayLapse(c *call, ownerOff bool) bool {
	if m.lostOffer && !c.plainEnds.IsZero() && !m.now.Before(c.plainEnds) {
		return true
	}
	expired := !m.sides[0].held.IsZero() && !m.now.Before(m.sides[0].held.Expires())
	return (c.until.IsZero() && ownerOff && (expired || m.sides[0].held.IsZero())) ||
		(c.writer > record.User && m.restored && m.moved)
}

func portIn(r record.Record, writer record.Writer) byte {
	if r.IsZero() {
		return 0
	}
	for _, c := range r.Claims() {
		if c.Writer == writer && len(c.Addresses) > 0 {
			return c.Addresses[0][len(c.Addresses[0])-1]
		}
	}
	return 0
}
