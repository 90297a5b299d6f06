//go:build linux

package fleet

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/fleet/layout"
	"github.com/lanternway/lanternway/lab/fleet/process"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/meter"
	"github.com/lanternway/lanternway/lab/plan"
)

// A member is an honest peer of this machine.
type member struct {
	f    *fleet
	id   plan.PeerID
	disk process.Disk
	api  *api.Client

	// What the plan has made of the member so far, as the director sees it. settled is closed once the process has
	// followed suit.
	up, paused bool
	boot       plan.Step
	settled    chan struct{}

	// life is nil while no process answers.
	life atomic.Pointer[life]

	// link is what the member was given, if it is a light client.
	link files.Network
	// library is nil unless the plan gives the member a batch.
	library *library

	meterMu sync.Mutex
	meter   meter.Meter
}

// A life is one process of a member.
type life struct {
	*process.Process
	// ctx ends with the process, or just before it is killed.
	ctx             context.Context
	end             context.CancelFunc
	paused, serving atomic.Bool

	// reading is held from asking for a status until it has been counted.
	reading sync.Mutex
	status  api.Status
}

func newMember(f *fleet, id plan.PeerID) *member {
	m := &member{
		f: f, id: id, disk: process.Disk(filepath.Join(f.nodesFolder(), fmt.Sprint(id))),
		api: api.NewClient(layout.API(id).String()), settled: make(chan struct{}),
	}
	close(m.settled)
	return m
}

// then runs do after all that was ordered before. One slow member thus holds up no other.
func (m *member) then(do func()) {
	before, done := m.settled, make(chan struct{})
	m.settled = done
	go func() {
		defer close(done)
		<-before
		do()
	}()
}

// intend notes what a step makes of the member.
func (m *member) intend(step plan.Step) {
	switch step.Do {
	case plan.Start:
		m.up, m.paused, m.boot = true, false, step
	case plan.Stop, plan.CutPower:
		m.up = false
	case plan.Pause, plan.Resume:
		m.paused = step.Do == plan.Pause
	}
}

// change returns what carries out a step that is not a call.
func (m *member) change(step plan.Step) func() {
	switch step.Do {
	case plan.Start:
		boot, given := m.f.Boot(step), m.f.givenAt(step)
		return func() { m.start(boot, given) }
	case plan.Pause:
		return m.pause
	case plan.Resume:
		return m.resume
	case plan.Backup:
		return m.backUp
	}
	return m.stop
}

// start returns once the node's API answers.
func (m *member) start(boot plan.Boot, given given) {
	f, self := m.f, m.f.contact(m.id)
	id := files.Identity{Network: f.rules.ID(), Secret: f.Secret(m.id), Position: self.Position}
	if f.ctx.Err() != nil || !f.must(cmp.Or(m.swapDisk(boot.Disk),
		files.MakeFolder(string(m.disk)), id.Write(filepath.Join(string(m.disk), files.IdentityName)))) {
		return
	}
	founds := boot.Disk == "" && len(given.Peers) == 0 && f.Peers[m.id].First
	if founds && !f.must(os.WriteFile(filepath.Join(string(m.disk), files.FoundingName), nil, 0o600)) {
		return
	}
	joining, err := given.arguments(f.networkFile())
	if !f.must(err) {
		return
	}
	args := []string{
		"node", "--data", string(m.disk), "--listen", self.Addr.String(),
		"--api", layout.API(m.id).String(), "--clock-offset=" + f.Peers[m.id].Clock.String(), "--mdns=false", "--port-mapping=off",
	}
	if limit := f.Scenario.Network.UploadCap; limit > 0 {
		args = append(args, "--upload-cap", fmt.Sprint(limit/1000))
	}
	if m.library != nil {
		args = append(args, "--receipts", m.receiptsFile())
	}
	if f.Peers[m.id].Gateway { // All of a machine's visitors come from one address.
		args = append(args, "--gateway", f.layout.Gateway(m.id).String(), "--gateway-rate", "0")
	}
	m.note(history.Change{Kind: history.Started, Disk: boot.Disk, DiskAsOf: boot.DiskAsOf})
	p, err := process.Start(m.logFile(), f.Node, append(args, joining...)...)
	if !f.must(err) {
		return
	}
	l := &life{Process: p}
	l.ctx, l.end = context.WithCancel(f.ctx)
	f.work.Go(func() { m.attend(l) })

	for wait := 10 * time.Millisecond; l.sleep(wait) && !m.read(l, time.Minute); {
		wait = min(2*wait, 200*time.Millisecond)
	}
	m.life.Store(l)
	// From then on the census notices a change of role soon enough.
	f.work.Go(func() {
		for wait := 100 * time.Millisecond; !l.serving.Load() && !f.Peers[m.id].NAT && l.sleep(wait); wait = min(2*wait, time.Second) {
			m.read(l, patience)
		}
	})
}

func (m *member) swapDisk(disk history.Disk) error {
	switch disk {
	case history.OldDisk:
		return m.disk.Restore()
	case history.EmptyDisk:
		return m.disk.Wipe()
	}
	return nil
}

// attend sees to it that a process and its context end together.
func (m *member) attend(l *life) {
	select {
	case <-l.ctx.Done():
		l.Kill()
	case <-l.Ended():
		if l.ctx.Err() == nil {
			m.note(history.Change{Kind: history.Stopped})
			l.end()
			m.mourn(l)
		}
	}
}

// mourn reports a node that ended by itself. If none has ever answered, the run ends too.
func (m *member) mourn(l *life) {
	const lastBytes = 2000
	words, _ := os.ReadFile(m.logFile())
	words = words[max(0, len(words)-lastBytes):]
	if m.f.tally.crashes.Add(1) <= loggedMishaps {
		m.f.log.Error("a node ended by itself", "peer", m.id, "how", l.Fate(), "last_words", string(words))
		m.f.book.Write(history.Line{Note: fmt.Sprintf("The node of peer %d, on machine %d, ended by itself: %s.", m.id, m.f.Machine, l.Fate())})
	}
	if !m.f.tally.answered.Load() {
		m.f.fail(fmt.Errorf("%s node does not start (%s):\n%s", m.f.Node, l.Fate(), words))
	}
}

func (m *member) stop() {
	if l := m.life.Swap(nil); l != nil && l.ctx.Err() == nil {
		// Its counters would be lost with it. They are not worth holding up the blow for long.
		m.read(l, 50*time.Millisecond)
		m.note(history.Change{Kind: history.Stopped})
		l.end()
		<-l.Ended()
	}
}

func (m *member) pause() {
	if l := m.life.Load(); l != nil {
		m.note(history.Change{Kind: history.Paused})
		l.paused.Store(true)
		l.Pause()
	}
}

func (m *member) resume() {
	if l := m.life.Load(); l != nil {
		l.Resume()
		l.paused.Store(false)
		m.note(history.Change{Kind: history.Resumed})
	}
}

// backUp holds the node still for the few milliseconds that the copy takes.
func (m *member) backUp() {
	if l := m.life.Load(); l != nil && !l.paused.Load() {
		l.Pause()
		defer l.Resume()
	}
	m.f.must(m.disk.Backup())
}

func (m *member) note(c history.Change) {
	c.Peer, c.At = m.id, m.f.now()
	m.f.record(history.Line{Change: &c})
}

func (m *member) logFile() string { return string(m.disk) + ".log" }

// sleep reports whether the life goes on after d.
func (l *life) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-l.ctx.Done():
	}
	return l.ctx.Err() == nil
}
