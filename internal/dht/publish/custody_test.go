package publish

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

func TestAListThatIsGivenAgainDoesNotPassForUpdates(t *testing.T) {
	s := newScene()
	before := s.publish(offering()).Record
	s.Advance(listedFor + time.Minute)
	s.restart(s.Entries())
	s.Entrust([]Intent{offering()}, func(error) {})
	s.Advance(time.Minute)
	if s.Latest(before.Key()) == before || len(s.custody.watched) != 1 {
		t.Fatal("no new version is watched")
	}
	if s.custody.watched[0].pressing(s.Now()) {
		t.Error("it takes the place of an update")
	}
}

// A patrol picks its witnesses first, and what it does about one update may have another disowned.
func TestNobodyIsAskedAboutAVersionThatHasJustBeenDisowned(t *testing.T) {
	s := newScene()
	s.publish(offering())
	s.publish(offering())
	w := s.custody.watched[0]
	w.own.record = record.Record{}
	s.question(witness{w, &w.signers[0]})
}
