package attack

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/link"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

func TestBluffClaimsMoreThanAPageAndIsSlowToRepeatIt(t *testing.T) {
	s := sybils(t, scenario.Bluff)
	a, began := s.start(0), s.now
	first := s.get(a)
	if len(first.Others) <= wire.MaxLimit || len(first.Records) > 0 || len(first.Leads) == 0 || s.now != began {
		t.Fatalf("after %v, this is no prompt bluff: %+v", s.now.Sub(began), first)
	}
	again := s.ask(a, &wire.Get{Key: content, Have: []record.Version{{Owner: first.Others[0].Owner}}}).Body.(*wire.Answer)
	if !slices.Equal(again.Others, first.Others) || len(again.Records) > 0 {
		t.Errorf("asked for the records, it said %+v", again)
	}
	if took, patience := s.now.Sub(began)+2*s.plan.Links.Delay(asker, a.id), a.patiences()[0]; took < patience/2 || took >= patience {
		t.Errorf("that took %v, of a patience of %v", took, patience)
	}
	if other := s.get(s.start(1)); slices.Contains(first.Others, other.Others[0]) {
		t.Error("two bluffers make the same claims, and can be waited for at once")
	}
}

func TestDecoyFillsThePageWithValidRecordsOfTheLowestTags(t *testing.T) {
	s := sybils(t, scenario.Decoy)
	var tags []record.Tag
	for _, id := range s.plan.Attacks[0].Peers {
		tags = append(tags, record.TagOf(s.cast[id].Key))
	}
	slices.Sort(tags)

	a := s.start(0)
	page := s.get(a).Page
	if len(page) != wire.MaxLimit || !slices.Equal(page, s.get(s.start(1)).Page) {
		t.Fatalf("accomplices do not agree on a full page: %v", page)
	}
	for i, v := range page {
		shown := s.ask(a, &wire.Get{Key: content, Have: []record.Version{{Owner: v.Owner}}}).Body.(*wire.Answer).Records
		if v.Owner != tags[i] || len(shown) != 1 || shown[0].Version() != v || !s.genuine(shown[0]) || !shown[0].Live(s.now) {
			t.Errorf("place %d is not a live, valid record of tag %x: %v", i, tags[i], shown)
		}
	}
	address := s.ask(a, &wire.Get{Key: record.AddressOf(s.cast[asker].Key), Limit: 1}).Body.(*wire.Answer)
	if len(address.Page) > 0 {
		t.Error("it offered a decoy for a peer's own address")
	}
}

func TestTheGangHasNoHonestPeersKey(t *testing.T) {
	s := sybils(t, scenario.Decoy)
	defer func() {
		if recover() == nil {
			t.Error("it can sign as an honest peer")
		}
	}()
	s.signerOf(asker)
}

func TestFreezePingsOnceTheAskerHasGivenUpAndThenReplies(t *testing.T) {
	s := sybils(t, scenario.Freeze)
	a, began := s.start(0), s.now
	a.nextMove, a.nextCallBack = began.Add(time.Hour), began.Add(time.Hour)
	a.serve(inquiry{Packet: &wire.Packet{Header: wire.Header{Sender: s.cast[asker].Key}, Serving: true, Body: &wire.Find{}}, from: s.cast[asker].Addr})
	for _, wantReply := range []bool{false, true} {
		s.now = a.Deadline()
		a.Wake(s.now)
		sent := s.sent()
		if len(sent) != 1 {
			t.Fatalf("it sent %d datagrams", len(sent))
		}
		h, _ := a.codec.Peek(sent[0].Data)
		if after := s.now.Sub(began); h.Reply != wantReply || after < link.ReplyWait || after > link.ReplyWait+time.Second {
			t.Errorf("after %v it sent %+v", after, h)
		}
	}
}
