package visitors

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/tracker"
	"github.com/lanternway/lanternway/internal/gateway/visitors/swarms"
	"github.com/lanternway/lanternway/internal/host/udp"
)

// The messages of BEP 15. A request begins with a ticket, an action and a transaction, and a reply with the last two.
const (
	protocolID = 0x41727101980

	connectAction, announceAction, scrapeAction, errorAction = 0, 1, 2, 3

	actionAt, transactionAt, bodyAt = 8, 12, 16
	// An announce also has a peer ID, amounts, a key and an IP address, which are only the visitor's word.
	leftAt, eventAt, wantAt, portAt, announceSize = 64, 80, 92, 96, 98

	// announceHead is what comes before the peers in a reply.
	announceHead = 20
	hashSize     = len(swarms.Hash{})
)

// udpEvents go by BEP 15's numbers. "started" says no more than no event does.
var udpEvents = [...]swarms.Event{1: swarms.Completed, 3: swarms.Stopped}

var order = binary.BigEndian

// handleDatagram never sends more than it got to an address that has not been proved.
func (t *Tracker) handleDatagram(origin udp.Origin, request, reply []byte) []byte {
	if len(request) < bodyAt {
		return reply
	}
	from := origin.From.Addr().WithZone("")
	ticket, action := order.Uint64(request), order.Uint32(request[actionAt:])
	reply = append(reply, request[actionAt:bodyAt]...)
	switch {
	case action == connectAction && ticket == protocolID:
		return order.AppendUint64(reply, t.tickets.issue(from))
	case action != announceAction && action != scrapeAction:
		return reply[:0] // It may be another tracker's error, and the two would never stop.
	case !t.tickets.proves(ticket, from):
		reply = failure(reply, "connection ID expired")
		return reply[:min(len(reply), len(request))]
	case action == scrapeAction:
		return t.appendCounts(reply, request[bodyAt:], from)
	case len(request) < announceSize:
		return failure(reply, "an announce has 98 bytes")
	}
	a := parseAnnounce(request, from)
	answer := answerIn(reply, from)
	looked, err := t.announce(&a, &answer)
	switch {
	case err != nil:
		return failure(reply, err.Error())
	case looked != nil:
		go t.replyLater(looked, origin, a, slices.Clone(reply))
		return reply[:0]
	}
	return replyOf(&a, &answer)
}

func parseAnnounce(request []byte, from netip.Addr) swarms.Announce {
	a := swarms.Announce{
		Hash: swarms.Hash(request[bodyAt:]), From: netip.AddrPortFrom(from, order.Uint16(request[portAt:])),
		IsSeed: order.Uint64(request[leftAt:]) == 0,
	}
	if event := order.Uint32(request[eventAt:]); event < uint32(len(udpEvents)) {
		a.Event = udpEvents[event]
	}
	// A reply has peers of one IP version only. Clients ask for the default with -1.
	a.Want[swarms.VersionOf(from)] = int(min(order.Uint32(request[wantAt:]), tracker.MaxPeers))
	return a
}

// answerIn returns an answer whose peers are written where a reply has them.
func answerIn(reply []byte, from netip.Addr) (answer swarms.Answer) {
	answer.Peers[swarms.VersionOf(from)] = append(reply, make([]byte, announceHead-len(reply))...)
	return answer
}

func replyOf(a *swarms.Announce, answer *swarms.Answer) []byte {
	reply := answer.Peers[swarms.VersionOf(a.From.Addr())]
	order.PutUint32(reply[8:], uint32(intervalFor(a, answer)/time.Second))
	order.PutUint32(reply[12:], uint32(answer.Downloaders))
	order.PutUint32(reply[16:], uint32(answer.Seeds))
	return reply
}

func (t *Tracker) replyLater(looked <-chan struct{}, to udp.Origin, a swarms.Announce, reply []byte) {
	answer := answerIn(reply, a.From.Addr())
	t.answerAfter(looked, a, &answer)
	t.udp.Reply(to, replyOf(&a, &answer))
}

func (t *Tracker) appendCounts(reply, hashes []byte, from netip.Addr) []byte {
	for isLocal := t.isLocal(from); len(hashes) >= hashSize; hashes = hashes[hashSize:] {
		counts, _ := t.table.Scrape(swarms.Hash(hashes), isLocal) // A reply has no way to leave one out.
		for _, count := range [...]int{counts.Seeds, counts.Completed, counts.Downloaders} {
			reply = order.AppendUint32(reply, uint32(count))
		}
	}
	return reply
}

// failure turns the head of a reply into an error.
func failure(head []byte, message string) []byte {
	order.PutUint32(head, errorAction)
	return append(head, message...)
}
