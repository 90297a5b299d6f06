package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// timelineSlices is how many parts the measured time is cut into.
const timelineSlices = 60

// A meter gathers the measured calls of a run, class by class.
type meter struct {
	*Report
	run *run
	// span is the time in which the calls to be measured began.
	span span

	lookups, calm, newcomers, light, targets, absent, publishes, targetPublishes class
	during                                                                       []class // By fault.
	pointers, gateway, marooned, restarted, others                               class
	online                                                                       onlineMeter
	examples                                                                     map[string][]string
}

// A class gathers calls of one kind. Those for one key must be added one after another.
type class struct {
	waits, firsts []time.Duration // Forever for a call that failed.
	ends          []time.Duration // However it ended.
	failures      [wrong + 1]int
	honestFirst   int
	// displaced and padded count lookups that were right, but for a rule that is only reported.
	displaced, padded int
	cost              history.Cost
	// unconfirmed counts the time-outs that had records. prompt counts the successes that came within promptly, and
	// shownPromptly also the time-outs that showed as much.
	unconfirmed, prompt, shownPromptly int
	// falseNotFound and shortPages count the failures that were wrong answers.
	falseNotFound, shortPages int

	lastKey history.KeyID
	byKey   []Tally
}

func (r *Report) measureCalls(run *run, keys []*key, during span) {
	m := &meter{Report: r, run: run, span: during, during: make([]class, len(run.network.faults)), examples: map[string][]string{}}
	m.startTimeline()
	r.Apart.EarlyPublishes, r.Apart.EarlyUnsaved = run.omitted.Publishes, run.omitted.Publishes-run.omitted.Saved
	if during.until == run.Until {
		during.until = history.Forever // The last calls go on sending after it.
	}
	lookupPrice, publishPrice := run.priceOf(history.ForLookup, during), run.priceOf(history.ForPublish, during)
	var watches watchMeter
	var doubts doubtMeter
	for _, k := range keys {
		doubts.addKey(k, m.span)
		watches.addKey(run, k, m.span)
		for i := range k.lookups {
			lookupPrice.add(k.lookups[i].Call)
			m.addLookup(k, &k.lookups[i])
		}
		for _, p := range k.publishes {
			if !p.Settled {
				publishPrice.add(p.Call)
				m.addPublish(k, p)
			}
		}
	}
	r.Watches = watches.report()
	r.Unconfirmed = doubts.report()
	r.Lookups, r.Calm = m.lookups.asLookups(lookupPrice), m.calm.asLookups(lookupPrice)
	r.Targets, r.Absent = m.targets.asLookups(lookupPrice), m.absent.asLookups(lookupPrice)
	for i := range m.during {
		r.Faults[i].Lookups = m.during[i].asLookups(lookupPrice)
	}
	r.Newcomers, r.Online = m.newcomers.asLookups(lookupPrice), m.online.report(lookupPrice)
	r.Light, r.Pointers = m.light.asLookups(lookupPrice), m.pointers.asLookups(lookupPrice)
	r.Gateway, r.Marooned = m.gateway.asLookups(lookupPrice), m.marooned.asLookups(lookupPrice)
	r.Restarted, r.Others = m.restarted.asLookups(lookupPrice), m.others.asLookups(lookupPrice)
	r.Publishes, r.TargetPublishes = m.publishes.asPublishes(publishPrice), m.targetPublishes.asPublishes(publishPrice)
	r.LookupsPerSecond = ratio(r.Lookups.Count+r.Targets.Count+r.Absent.Count, (m.span.until - m.span.from).Seconds())
	r.StoppedShare = run.network.stoppedShare(m.span)
	for _, kind := range slices.Sorted(maps.Keys(m.examples)) {
		r.Failures = append(r.Failures, Example{Kind: kind, Calls: m.examples[kind]})
	}
}

func (m *meter) startTimeline() {
	length := (m.run.Until - m.run.From).Seconds()
	for i := range timelineSlices {
		m.Timeline = append(m.Timeline, Slice{At: (float64(i) + 0.5) * length / timelineSlices})
	}
	for _, f := range m.run.network.faults {
		from, until := f.inForce.from-m.run.From, min(f.inForce.until, m.run.Until)-m.run.From
		m.Faults = append(m.Faults, Fault{Kind: string(f.Kind), From: from.Seconds(), Until: until.Seconds()})
	}
}

func (m *meter) sliceAt(t time.Duration) *Slice {
	return &m.Timeline[(t-m.run.From)*timelineSlices/(m.run.Until-m.run.From)]
}

func (m *meter) addLookup(k *key, l *lookup) {
	if m.span != m.run.measured() && !m.span.holds(l.Start) {
		return // What lies outside a phase is not even counted apart.
	}
	if l.Online && m.span.holds(l.Start) && !m.run.network.interrupted(l.Call) {
		if m.online.addLookup(m.run.network, l); l.providerUp && !l.onlineFirst {
			m.noteFailure("online", incomplete, l)
		}
	}
	if l.excused {
		m.Apart.StaleExcused++
	}
	switch l.denialExcused {
	case noCopy:
		m.Apart.DeniedNoCopy++
	case cached:
		m.Apart.DeniedCached++
	case noExcuse:
	}
	switch {
	case l.Page > 0:
	case l.Watch && m.run.Mode != "sim": // Its start is not known.
	case l.FollowUp:
		m.Apart.FollowUps++
	case !m.span.holds(l.Start):
	case m.run.network.interrupted(l.Call):
		m.Apart.Interrupted++
	case !l.live:
		m.absent.addLookup(l)
		if k.neverSaved(l.Start) {
			m.Apart.UnsavedLookups++
		}
		m.noteFailure("absent", l.failure, l)
	case k.targetAt(l.Start):
		m.targets.addLookup(l)
		m.sliceAt(l.Start).Targets.add(l.failure)
		m.noteLookup("targets", l)
	default:
		m.lookups.addLookup(l)
		m.sliceAt(l.Start).Lookups.add(l.failure)
		if len(l.Unconfirmed) > 0 {
			m.sliceAt(l.Start).Unconfirmed++
		}
		m.noteLookup("lookups", l)
		if m.run.network.calm(l.Start) {
			m.calm.addLookup(l)
		}
		for i, f := range m.run.network.faults {
			if f.inForce.holds(l.Start) {
				m.during[i].addLookup(l)
			}
		}
		if k.pointer() {
			m.pointers.addLookup(l)
		}
		m.classOfReader(l).addLookup(l)
		if l.Newcomer {
			m.newcomers.addLookup(l)
		}
	}
}

// classOfReader returns the one of five parts of the lookups that l is in.
func (m *meter) classOfReader(l *lookup) *class {
	switch reader := m.run.network.peer(l.Peer); {
	case l.Gateway != nil:
		return &m.gateway
	case l.Light:
		return &m.light
	case reader.Marooned:
		return &m.marooned
	case reader.justRestarted(l.Start):
		return &m.restarted
	}
	return &m.others
}

func (m *meter) addPublish(k *key, p publish) {
	result := right
	if p.Outcome != history.OK {
		result = unsaved
	}
	switch {
	case p.Start < m.run.From:
		m.Apart.EarlyPublishes++
		if result != right {
			m.Apart.EarlyUnsaved++
		}
	case !m.span.holds(p.Start):
	case m.run.network.interrupted(p.Call):
		m.Apart.Interrupted++
	case k.targetAt(p.Start):
		m.targetPublishes.add(p.Call, result)
		m.noteFailure("target_publishes", result, p)
	default:
		m.publishes.add(p.Call, result)
		m.sliceAt(p.Start).Publishes.add(result)
		m.noteFailure("publishes", result, p)
	}
}

// noteLookup gives wrong answers examples of their own.
func (m *meter) noteLookup(class string, l *lookup) {
	if l.denies && len(m.WrongAnswers) < 3*examples {
		m.WrongAnswers = append(m.WrongAnswers, l.String())
	}
	m.noteFailure(class, l.failure, l)
}

func (m *meter) noteFailure(class string, f failure, call fmt.Stringer) {
	if f == right || f == wrong { // Violations are shown as evidence.
		return
	}
	if kind := class + ", " + f.String(); len(m.examples[kind]) < examples {
		m.examples[kind] = append(m.examples[kind], call.String())
	}
}

func (t *Tally) add(f failure) {
	t.Count++
	if f != right {
		t.Failed++
	}
}

func (c *class) add(call history.Call, f failure) {
	wait := call.End - call.Start
	c.ends = append(c.ends, wait)
	if f != right {
		wait = history.Forever
	}
	c.waits = append(c.waits, wait)
	c.failures[f]++
	c.cost = sum(c.cost, call.Cost)
	if len(c.byKey) == 0 || call.Key != c.lastKey {
		c.lastKey, c.byKey = call.Key, append(c.byKey, Tally{})
	}
	c.byKey[len(c.byKey)-1].add(f)
}

func (c *class) addLookup(l *lookup) {
	c.add(l.Call, l.failure)
	if len(l.Unconfirmed) > 0 {
		c.unconfirmed++
	}
	if prompt := l.End-l.Start <= promptly; prompt && l.failure == right {
		c.prompt++
		c.shownPromptly++
	} else if prompt && l.failure == timedOut && l.showsAll {
		c.shownPromptly++
	}
	if l.honestFirst {
		c.honestFirst++
	}
	if l.denies && len(l.Records) == 0 {
		c.falseNotFound++
	} else if l.denies {
		c.shortPages++
	}
	if l.failure == right && l.displaced {
		c.displaced++
	}
	if l.failure == right && l.padded {
		c.padded++
	}
	first := history.Forever
	if l.First != 0 {
		first = l.First - l.Start
	} else if len(l.Records) > 0 {
		first = l.End - l.Start
	}
	c.firsts = append(c.firsts, first)
}

func (c *class) asCalls(p *price) Calls {
	slices.Sort(c.waits)
	slices.Sort(c.ends)
	packets, bytes := p.each(c.cost, len(c.waits))
	return Calls{
		Count: len(c.waits), P50: percentile(c.waits, 0.5), P99: percentile(c.waits, 0.99), P999: percentile(c.waits, 0.999),
		Longest: percentile(c.ends, 1), EndedP99: percentile(c.ends, 0.99),
		PacketsEach: packets, BytesEach: bytes, Waits: distribution(c.waits),
	}
}

func (c *class) asPublishes(p *price) Publishes {
	return Publishes{Calls: c.asCalls(p), Saved: ratio(c.failures[right], len(c.waits))}
}

func (c *class) asLookups(p *price) Lookups {
	slices.Sort(c.firsts)
	even := 0.0
	for _, tally := range c.byKey {
		even += tally.Success()
	}
	return Lookups{
		Calls: c.asCalls(p), Success: ratio(c.failures[right], len(c.waits)), EvenSuccess: ratio(even, len(c.byKey)),
		Within5s: ratio(c.prompt, len(c.waits)), ShownWithin5s: ratio(c.shownPromptly, len(c.waits)),
		Unconfirmed: c.unconfirmed,
		HonestFirst: ratio(c.honestFirst, len(c.waits)),
		Undisplaced: ratio(c.failures[right]-c.displaced, len(c.waits)), Unpadded: ratio(c.failures[right]-c.padded, len(c.waits)),
		NotFound: c.failures[notFound], TimedOut: c.failures[timedOut], Incomplete: c.failures[incomplete],
		Buried: c.failures[buried], Wrong: c.failures[wrong], Broken: c.failures[broken],
		FalseNotFound: c.falseNotFound, ShortPages: c.shortPages,
		FirstP50: percentile(c.firsts, 0.5), FirstP99: percentile(c.firsts, 0.99), FirstWaits: distribution(c.firsts),
	}
}

// percentile returns the shortest of the sorted waits within which the given share of calls had ended.
func percentile(waits []time.Duration, share float64) Millis {
	if len(waits) == 0 {
		return 0
	}
	// The small margin keeps 0.999 of 1,000 from being rounded up to all of them.
	return millis(waits[max(int(math.Ceil(share*float64(len(waits))-1e-6))-1, 0)])
}

// distribution samples the sorted waits, more finely towards both ends, where they change fastest.
func distribution(waits []time.Duration) (d Distribution) {
	succeeded, _ := slices.BinarySearch(waits, history.Forever)
	for i := 0; i < succeeded; i += min(2*i+succeeded/100, (succeeded-i)/6) + 1 {
		d = append(d, [2]float64{float64(millis(waits[i])), ratio(len(waits)-i, len(waits))})
	}
	return d
}

func millis(d time.Duration) Millis {
	if d == history.Forever {
		return Millis(math.Inf(1))
	}
	return Millis(d.Microseconds()) / 1000
}
