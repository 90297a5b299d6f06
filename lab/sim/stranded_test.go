package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// The proof that a peer had no path is sound only if no way of naming a peer escapes the search.
func TestAPeerHasAPathThroughAnyoneItWasToldOfWhoWasUpMeanwhile(t *testing.T) {
	w := worldOf(t, "name = \"paths\"\nstart = \"grown\"\n[network]\nnodes = 30\n")
	w.drawAtlas()
	n, other := w.node(0), w.node(plan.PeerID(1))
	other.left, other.leftAt = true, time.Minute

	contact := w.firstContact(other.id)
	announcement, _ := w.firstChain(contact).At(epoch)
	for name, data := range map[string][]byte{"a contact": contact.Append(nil), "an announcement": announcement.Append(nil)} {
		if n.leads = w.atlas.noLeads(); w.hadPath(n, n.leads, 0) {
			t.Fatal("it has a path, and knows nobody")
		}
		if w.search(n.leads, slices.Concat([]byte("before"), data)); !w.hadPath(n, n.leads, 0) {
			t.Errorf("%s is no lead", name)
		}
		if w.hadPath(n, n.leads, 2*time.Minute) {
			t.Error("a peer that had stopped is a path")
		}
	}
}

func TestAPeerThatForgetsItsLeadsAtARestartHasStillHadAPath(t *testing.T) {
	w := worldOf(t, "name = \"paths\"\nstart = \"grown\"\n[network]\nnodes = 30\n")
	w.drawAtlas()
	n, other := w.node(0), w.node(plan.PeerID(1))
	other.left, other.leftAt, n.leads = true, time.Minute, w.atlas.noLeads()
	w.atlas.follow(n.leads, w.firstContact(other.id).Addr)
	for _, disk := range []history.Disk{history.SameDisk, history.OldDisk, history.EmptyDisk} {
		n.remember(disk)
		n.leads, n.started = w.atlas.noLeads(), n.started+time.Hour
		if had := w.everHadPath(n); had != (disk != history.EmptyDisk) {
			t.Errorf("on the %s disk, it has had a path: %t", disk, had)
		}
	}
}
