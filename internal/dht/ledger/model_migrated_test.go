package ledger

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

func TestTheLastAcknowledgedWordWinsInEveryHistoryThatBeginsBeforeAnUpgrade(t *testing.T) {
	t.Parallel()
	var seen coverage
	for seed := range uint64(*histories) {
		m := newModel(seed, mutant{}, &seen)
		m.playEarlierRelease(t)
		if fault := m.play(); fault != "" {
			t.Fatalf("seed %d: %s, after\n%s", seed, fault, strings.Join(m.log, "\n"))
		}
	}
	t.Logf("%+v", seen)
	if seen.judged < 4*seen.excused {
		t.Error("the histories do not try what they should")
	}
}

// playEarlierRelease has the user provide, withdraw and move in protocol 2, with a backup after each version.
func (m *model) playEarlierRelease(t *testing.T) {
	var last *call
	for range 1 + m.dice.IntN(4) {
		if act := m.dice.IntN(5); last == nil || last.port == 0 || act < 2 {
			last = &call{writer: record.User, port: byte(len(m.calls) + 1), at: m.now, acknowledged: true, together: true}
			m.calls = append(m.calls, last)
		} else if act == 2 {
			last = &call{writer: record.Everyone, at: m.now, acknowledged: true, together: true}
			m.calls = append(m.calls, last)
		} else if act == 3 {
			m.move()
		}
		m.note("backup ", len(m.backups), " is of an earlier release, which has signed port ", last.port)
		template := []byte{4, 0, 0, 0, 0, 6, 0, last.port}
		version := plain(t, m.now, time.Hour, slices.Concat(template[:1], m.ip.Addr().AsSlice(), template[5:]))
		if last.port == 0 {
			version = plain(t, m.now, 0, nil)
		}
		text, _ := json.Marshal(map[string]any{
			"addresses": [][]byte{template}, "lifetime": time.Hour, "asked": last.at.UnixMilli(), "saved": true,
			"renew": last.port > 0, "withdraw": last.port == 0, "record": []byte(version.Signed()),
		})
		last.plainEnds = version.Expires()
		m.store(&m.sides[0], version)
		m.heal()
		m.backups = append(m.backups, image{string(text), slices.Clone(m.calls)})
		m.pass(10 * time.Minute)
	}
	m.load(m.backups[len(m.backups)-1])
}

// inquire is what the publisher does before it numbers a plain offer by the clock. It reports whether that may be done.
func (m *model) inquire() bool {
	if m.row.Version.IsZero() || !m.row.Version.IsPlain() || !m.row.LiftsOffer(m.setting()) {
		return true
	}
	if held := m.sides[0].held; m.healed && !held.IsZero() {
		m.row.Learn(held, m.setting())
	}
	return m.healed
}
