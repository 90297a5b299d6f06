package publish

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

func TestABriefRecordStaysSavedOnceItsSilentHomeHasBeenWaitedOut(t *testing.T) {
	s, brief := newSceneOf(72), offering()
	brief.Lifetime = 30 * time.Second
	if o := s.publish(brief); o.Err != nil {
		t.Fatal(o.Err)
	}
	s.lose(s.holders[:15])
	s.Advance(brief.Lifetime + 10*time.Second)
	for second := range 180 {
		if s.Advance(time.Second); s.Totals().Lapsed > 0 {
			t.Fatalf("it has lapsed after %d s", second)
		}
	}
	began := s.env.Now()
	if o := s.publish(offering()); o.Err != nil || s.env.Since(began) > 5*time.Second {
		t.Errorf("a call took %v: %v", s.env.Since(began), o.Err)
	}
}

func TestMembersWhoWereWaitedOutGetAllTheirTimeOnceOneIsBack(t *testing.T) {
	s := newSceneOf(72)
	s.lose(s.holders[:15])
	began := s.env.Now()
	if o := s.publish(offering()); o.Err != nil || s.env.Since(began) > 23*time.Second {
		t.Fatalf("the first call took %v, which leaves no time for a census: %v", s.env.Since(began), o.Err)
	}
	s.behave(s.holders[:1])
	began = s.env.Now()
	if o := s.publish(offering()); o.Err == nil && s.env.Since(began) < rpc.RipeAfter-rpc.ReplyWait {
		t.Errorf("14 who may be slow were passed over after %v", s.env.Since(began))
	}
}
