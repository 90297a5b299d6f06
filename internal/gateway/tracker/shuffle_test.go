package tracker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/testseed"
)

// A modelTorrent announces by the rules of libtorrent 2.0's torrent.cpp, over a connection that is slow both ways.
type modelTorrent struct {
	number  int
	tracker *Tracker

	mu   sync.Mutex
	dice *rand.Rand
	// isUpdating says that a request is under way, and hasStarted that a start has been answered since the last resume.
	runs, isUpdating, hasStarted bool
	// resumes tells a retry whether it is still wanted.
	resumes int
}

func (m *modelTorrent) isRunning() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.runs
}

// toggle pauses or resumes, and returns the time until the next such change.
func (m *modelTorrent) toggle() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.runs = !m.runs; m.runs {
		m.hasStarted = false
		m.resumes++
		m.send("started")
	} else if m.hasStarted {
		m.send("stopped")
	}
	return time.Duration([]int{100, 400, 1000, 2000, 5000, 11_000, 40_000}[m.dice.IntN(7)]) * time.Millisecond
}

func (m *modelTorrent) send(event string) {
	if m.isUpdating {
		return
	}
	m.isUpdating = true
	lag := func() time.Duration { return time.Duration(m.dice.Int64N(int64(2 * time.Second))) }
	out, back := lag(), lag()
	time.AfterFunc(out, func() {
		query := fmt.Sprintf("info_hash=%020d&port=6881&left=0&numwant=0&key=own&event=%s", m.number, event)
		answer := get(m.tracker, query, "User-Agent", qBittorrent, "From", onLoopback).Body.String()
		time.Sleep(back)
		m.hear(event, strings.Contains(answer, "failure reason"))
	})
}

func (m *modelTorrent) hear(event string, hasFailed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isUpdating = false
	m.hasStarted = m.hasStarted || (event == "started" && !hasFailed)
	if resumes := m.resumes; hasFailed {
		time.AfterFunc(17*time.Second, func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			if m.runs && m.resumes == resumes {
				m.send("started")
			}
		})
	}
}

func TestAMinuteAfterRandomPausesAndResumesJustWhatRunsIsPublished(t *testing.T) {
	roomStory(t, func(t *testing.T, tracker *Tracker) {
		const count, play = 300, time.Minute
		byHash := map[string]*modelTorrent{}
		for number := range count {
			dice := rand.New(rand.NewPCG(testseed.Mix(1), uint64(number)))
			byHash[hashOf(numbered(number))] = &modelTorrent{number: number, tracker: tracker, dice: dice}
		}
		tracker.room.has = func(_ context.Context, _ netip.AddrPort, hash string) bool { return byHash[hash].isRunning() }
		tracker.room.serves = tracker.room.has
		tracker.room.denies = func(_ context.Context, h lease.Held) bool { return !byHash[hashOf(h.Key)].isRunning() }
		ends := time.Now().Add(play)
		for _, m := range byHash {
			go func() {
				for time.Now().Before(ends) {
					time.Sleep(m.toggle())
				}
			}()
		}
		time.Sleep(play + time.Minute)
		for _, m := range byHash {
			if isPublished := clientsOn(tracker, m.number) != ""; isPublished != m.isRunning() {
				t.Errorf("torrent %d runs: %t, and is published: %t", m.number, m.isRunning(), isPublished)
			}
		}
	})
}
