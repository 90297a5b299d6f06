package refusal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

func key(n int) lanternway.Key {
	k, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint(n)))
	return k
}

func expect(t *testing.T, l *Log, want string) {
	t.Helper()
	var got []string
	for _, tally := range l.Tallies() {
		got = append(got, fmt.Sprintf("%s %d of %d", tally.Code, tally.Keys, tally.Total))
	}
	if strings.Join(got, ", ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestARefusalShowsUntilItsKeyIsAcceptedOrNoLongerAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLog("tracker", time.Hour)
		expect(t, l, "")
		l.Note(fmt.Errorf("%w: at most 1000", lease.ErrFull), key(1), key(2), key(3))
		l.Note(lanternway.ErrBusy, key(4))
		l.Note(errors.New("a new kind"))
		expect(t, l, "full 3 of 3, busy 1 of 1, other 1 of 1")

		time.Sleep(30 * time.Minute)
		l.Note(lease.ErrFull, key(1))
		l.Note(nil, key(2))
		expect(t, l, "full 2 of 4, busy 0 of 1, other 0 of 1")

		time.Sleep(45 * time.Minute)
		expect(t, l, "full 1 of 4, busy 0 of 1, other 0 of 1")
	})
}

func TestRefusalsOutlastARestartAndACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), FileName)
		restart := func() *Log {
			l := NewLog("router", time.Hour)
			Keep(path, NewLog("tracker", time.Hour), l)()
			return l
		}
		os.WriteFile(path, []byte("torn"), 0o600)
		l := NewLog("router", time.Hour)
		stop := Keep(path, l)
		l.Note(lease.ErrFull, key(1), key(2), key(3))
		time.Sleep(2 * savePeriod)
		expect(t, restart(), "full 3 of 0")
		l.Note(nil, key(1))
		stop()

		time.Sleep(50 * time.Minute)
		l = restart()
		expect(t, l, "full 2 of 0")
		l.Note(nil, key(2))
		expect(t, l, "full 1 of 0")
		time.Sleep(11 * time.Minute)
		expect(t, restart(), "")
	})
}

func TestAStrangersRefusalsTakeBoundedMemory(t *testing.T) {
	l := NewLog("tracker", time.Hour)
	for n := range maxKeys + 10 {
		l.Note(lease.ErrFull, key(n))
	}
	expect(t, l, fmt.Sprintf("full %d of %d", maxKeys, maxKeys+10))
}

func TestTheGuideHasEveryReason(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/guides/troubleshooting.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range reasons {
		if !strings.Contains(string(guide), "`"+r.Code+"`") {
			t.Errorf("the troubleshooting guide lacks %s", r.Code)
		}
	}
}
