package api

import (
	"fmt"
	"net/http"
	"os"
	"runtime"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/version"
)

func (h *handlers) status(w http.ResponseWriter, r *http.Request) error {
	p := h.patient(r)
	s, network := p.Status, h.node.Network()
	status := Status{
		Peer: h.node.Key(), Version: version.String(), Network: network.Name, NetworkID: network.ID(),
		Bootstrap: h.node.Contact().String(), BootstrapPeers: s.BootstrapPeers, Private: network.Private,
		Role: s.Role, Listen: udpMultiaddr(h.node.Addr()), Addresses: each(s.Addresses, udpMultiaddr),
		Interface: h.node.Interface(), Mapping: mappingFrom(s.Mapping), UploadCapBytes: s.UploadCap,
		Contacts: s.Contacts, NetworkSize: s.NetworkSize,
		Held: s.Held, HeldBytes: s.HeldBytes, Published: s.Published, Unsaved: s.Unsaved,
		Queued: s.Queued, Attacked: s.Attacked, Crowded: s.Crowded, Overload: string(s.Overload),
		Time: h.node.Now().UTC(), ClockAheadSeconds: s.ClockAhead.Round(time.Millisecond).Seconds(),
		UptimeSeconds: s.Uptime.Round(time.Millisecond).Seconds(), MemoryBytes: memory(),
		Sent: map[string]Traffic{}, Received: Traffic(s.Received), Dropped: s.Dropped, Unsent: s.Unsent,
		PuzzleChecks: s.PuzzleChecks, SignatureChecks: s.SignatureChecks,
	}
	for purpose, sent := range s.Sent {
		status.Sent[purpose] = Traffic(sent)
	}
	if s.DiskErr != nil {
		status.DiskError = s.DiskErr.Error()
	}
	status.Failed, status.Refusals, status.Declined = p.failures.Count, each(p.refusals, refusalFrom), s.Declined
	status.BehindRouters, status.PortsNeeded = s.BehindRouters, p.portsNeeded()
	status.SecondsLeft = h.pace.secondsLeft(h.node.Summary())
	status.Diagnosis = diagnose(p)
	send(w, status)
	return nil
}

// patient tests the lookups of a node that has joined, unless the request has check=false.
func (h *handlers) patient(r *http.Request) patient {
	s := h.node.Status()
	p := patient{
		Status: s, listen: h.node.Addr(), private: h.node.Network().Private,
		refusals: h.tallies(), failures: h.failures.of(h.node, s),
	}
	switch {
	case s.Role == lanternway.Joining:
	case r.URL.Query().Get("check") == "false" || standing(p).Level == levelProblem:
		p.lookups = h.node.LastCheck()
	default:
		p.lookups = h.node.CheckLookups(r.Context())
	}
	if p.lookups != nil || s.StoreLost || s.Unsaved > 0 {
		p.awaited = len(h.node.Missing())
	}
	return p
}

func mappingFrom(m lanternway.Mapping) *Mapping {
	switch {
	case m.Err != nil:
		return &Mapping{Error: m.Err.Error()}
	case m.External.IsValid():
		return &Mapping{Protocol: m.Protocol, External: udpMultiaddr(m.External)}
	}
	return nil
}

func (h *handlers) published(w http.ResponseWriter, r *http.Request) error {
	limit, err := readLimit(r)
	if err == nil {
		first, total := h.node.PublishedSoonest(limit)
		send(w, Published{Publications: each(first, publicationFrom), Total: total})
	}
	return err
}

func (h *handlers) withdrawing(w http.ResponseWriter, r *http.Request) error {
	limit, err := readLimit(r)
	if err == nil {
		first, total := h.node.Withdrawing(limit)
		send(w, Published{Publications: each(first, publicationFrom), Total: total})
	}
	return err
}

func (h *handlers) held(w http.ResponseWriter, r *http.Request) error {
	limit, err := readLimit(r)
	if err != nil {
		return err
	}
	page, err := h.node.HeldSoonest(limit, r.URL.Query().Get("cursor"))
	if err == nil {
		send(w, Held{each(page.Records, recordFrom), page.Total, page.Next})
	}
	return err
}

func (h *handlers) table(w http.ResponseWriter, _ *http.Request) error {
	send(w, Table{each(h.node.Contacts(), contactFrom)})
	return nil
}

// memory returns the process's private memory. Where the system does not say, the
// runtime's own count stands in, though much of that has never been touched.
func memory() uint64 {
	var size, resident, shared uint64
	statm, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(statm), &size, &resident, &shared); err == nil {
		return (resident - shared) * uint64(os.Getpagesize())
	}
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return m.Sys - m.HeapReleased
}
