package api

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
)

func TestDiagnosis(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/guides/troubleshooting.md")
	if err != nil {
		t.Fatal(err)
	}
	mapped := func(external string) func(*patient) {
		return func(p *patient) {
			p.Role, p.Mapping.External = lanternway.Client, netip.MustParseAddrPort(external)
			p.Addresses = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7533")}
		}
	}
	objected := func(role lanternway.Role, o lanternway.Objections) func(*patient) {
		return func(p *patient) { p.Role, p.Objections = role, o }
	}
	unsettled := func(reason lanternway.Reason, awaited int) func(*patient) {
		return func(p *patient) {
			p.lookups, p.awaited = &lanternway.UnsettledError{Reason: reason, Err: lanternway.ErrTimedOut}, awaited
		}
	}
	answering := func(n, needed int) func(*patient) {
		return func(p *patient) { p.Contacts, p.NetworkSize, p.NeededToSave, p.Unsaved = n-1, n, needed, 100 }
	}
	for _, tt := range []struct {
		codes, says string
		ail         func(*patient)
	}{
		{"serving", "", func(*patient) {}},
		{"catching-up", "", func(p *patient) { p.Role = lanternway.CatchingUp }},
		{"unreachable", "Forward UDP port 7533", func(p *patient) { p.Role = lanternway.Client }},
		{"unreachable", "turn on UPnP", func(p *patient) { p.Role, p.Mapping.Err = lanternway.Client, errors.New("no answer") }},
		{"unreachable", "second router", mapped("100.64.0.9:7533")},
		{"unreachable", "another with --listen", mapped("192.0.2.1:40000")},
		{"unreachable", "this machine's firewall", mapped("192.0.2.1:7533")},
		{"serving overloaded", "too busy", func(p *patient) { p.Overload = lanternway.OverloadProcessor }},
		{"serving overloaded", "link is full", func(p *patient) { p.Overload = lanternway.OverloadLink }},
		{"serving overloaded", "upload cap", func(p *patient) { p.Overload = lanternway.OverloadCap }},
		{"serving overloaded", "peers are slow", func(p *patient) { p.Overload = lanternway.OverloadPeers }},
		{"serving capped", "turned away 500", func(p *patient) { p.Dropped = map[string]uint64{"over_cap": 500} }},
		{"probing", "UDP port 7533", func(p *patient) { p.Role, p.Uptime = lanternway.Client, time.Second }},
		{"joining", "", func(p *patient) { p.Role, p.Uptime = lanternway.Joining, time.Second }},
		{"joining", "", func(p *patient) { p.Role, p.Uptime, p.Received.Packets = lanternway.Joining, 2*time.Minute, 3000 }},
		{"no-peers", "lets UDP out", func(p *patient) { p.Role, p.Contacts, p.NetworkSize, p.Unsaved = lanternway.Joining, 0, 0, 100 }},
		{"no-peers", "--listen :1", func(p *patient) { p.Role, p.listen = lanternway.Joining, netip.MustParseAddrPort("127.0.0.1:1") }},
		{"alone", "lanternway invite", func(p *patient) { p.Role, p.BootstrapPeers = lanternway.Joining, 0 }},
		{"no-peers", "No peer answers", func(p *patient) { p.Role, p.BootstrapPeers, p.KnowsOthers = lanternway.Joining, 0, true }},
		{"no-peers other-network", "2 of its 3", objected(lanternway.Joining, lanternway.Objections{Asked: 3, Network: 2})},
		{"no-peers other-version", "too old", objected(lanternway.Joining, lanternway.Objections{Asked: 3, Newer: 2, Older: 1})},
		{"serving other-version", "too new", objected(lanternway.Serving, lanternway.Objections{Asked: 2, Older: 2})},
		{"no-peers objection", "may be a lie", objected(lanternway.Joining, lanternway.Objections{Asked: 1, Network: 1})},
		{"no-peers objection", "only bootstrap peer answers", objected(lanternway.Joining, lanternway.Objections{Asked: 1, Network: 1})},
		{"no-peers objection", "lets UDP out", objected(lanternway.Joining, lanternway.Objections{Asked: 4, Newer: 2})},
		{"serving", "", objected(lanternway.Serving, lanternway.Objections{Asked: 1, Newer: 1})},
		{"serving", "", objected(lanternway.Serving, lanternway.Objections{Asked: 2, Network: 2})},
		{"lookups-fail serving", "no answer for some seconds", func(p *patient) { p.lookups = lanternway.ErrTimedOut }},
		{"lookups-fail serving", "may be split", unsettled("network_split", 0)},
		{"lookups-fail serving", "lanternway join LINK", unsettled("no_peers", 0)},
		{"lookups-fail serving", "start the community anew", unsettled("holders_lost", 0)},
		{"lookups-fail serving", "lanternway forget PEERKEY", unsettled("holders_catching_up", 1)},
		{"lookups-fail serving", "their operators", unsettled("holders_catching_up", 0)},
		{"lookups-fail serving store-lost", `forget --anew", which starts the community anew.} {serving`, func(p *patient) {
			p.StoreLost, p.lookups = true, lanternway.ErrTimedOut
		}},
		{"lookups-fail serving store-lost", "for each that is gone for good.} {serving", func(p *patient) {
			unsettled("holders_lost", 1)(p)
			p.StoreLost = true
		}},
		{"lookups-fail unreachable", "reachable Some members answer.", func(p *patient) {
			p.Role, p.lookups = lanternway.Client, lanternway.ErrTimedOut
		}},
		{"no-peers", "lanternway join", func(p *patient) { p.Unheard, p.lookups = time.Minute, lanternway.ErrTimedOut }},
		{"no-peers", "address has changed", func(p *patient) { p.Unheard, p.Moved, p.BootstrapPeers = time.Minute, true, 0 }},
		{"serving", "", func(p *patient) { p.Moved = true }},
		{"lookups-fail serving", "lanternway forget PEERKEY", func(p *patient) {
			unsettled("no_peers", 1)(p)
			p.BehindRouters = 1
		}},
		{"serving outdated", "keeps its key", func(p *patient) { p.Outdated = true }},
		{"serving store-lost", "time out", func(p *patient) { p.StoreLost = true }},
		{"serving disk", "mounted its disk, restart the node", func(p *patient) { p.DiskErr = files.NotOurs("it has another identity") }},
		{"serving disk", "no space left", func(p *patient) { p.DiskErr = errors.New("no space left") }},
		{"serving", "", func(p *patient) { p.ClockAhead = time.Minute }},
		{"serving clock", "add -5m0s to", func(p *patient) { p.ClockAhead = 5 * time.Minute }},
		{"no-peers clock", "because of its clock", func(p *patient) { p.Role, p.ClockAhead = lanternway.Joining, -time.Hour }},
		{"serving silent few-peers", "to start their nodes", func(p *patient) { p.Contacts, p.NetworkSize, p.Silent, p.Listed = 2, 3, 12, 15 }},
		{"serving silent", "None has answered", func(p *patient) { p.Unheard, p.KnowsOthers = 20*time.Second, true }},
		{"serving silent", "None has answered", func(p *patient) { p.Unanswered, p.KnowsOthers = 4*time.Second, true }},
		{"serving few-peers", "knows of 7", func(p *patient) { p.Contacts, p.NetworkSize, p.Unsaved = 6, 7, 100 }},
		{"serving few-answer", "takes 13 of this community's members to save a record, and about 12", answering(12, 13)},
		{"serving few-answer", "lanternway forget", answering(6, 13)},
		{"serving unsaved", "", answering(13, 13)},
		{"serving few-peers", "knows of 7", answering(7, 8)},
		{"unreachable few-answer", "reachable Lookups work.", func(p *patient) {
			answering(12, 13)(p)
			p.Role = lanternway.Client
		}},
		{"lookups-fail serving", "lanternway forget", unsettled("network_split", 0)},
		{"unreachable few-peers", "knows of 7", func(p *patient) { p.Role, p.Contacts, p.NetworkSize = lanternway.Client, 7, 7 }},
		{"unreachable few-peers", "reachable Lookups work.", func(p *patient) { p.Role, p.Contacts, p.NetworkSize = lanternway.Client, 1, 1 }},
		{"no-peers", "stopped answering", func(p *patient) { p.Role, p.Contacts, p.NetworkSize = lanternway.Client, 0, 1 }},
		{"no-peers", "stopped answering", func(p *patient) { p.Unheard, p.Unsaved = time.Minute, 100 }},
		{"no-peers", "Nobody else", func(p *patient) { p.Unheard, p.BootstrapPeers, p.Contacts, p.NetworkSize = time.Minute, 0, 0, 1 }},
		{"no-peers", "stopped answering", func(p *patient) { p.Unheard, p.BootstrapPeers, p.KnowsOthers = time.Minute, 0, true }},
		{"serving unintroduced", "calls nothing saved yet", func(p *patient) { p.Introduction.Waiting = true }},
		{"serving unintroduced", "do not list it", func(p *patient) { p.Introduction.Waiting, p.Introduction.Blind = true, true }},
		{"serving unintroduced", "speaks of 90000", func(p *patient) {
			p.Introduction = lanternway.Introduction{Waiting: true, Expected: 90000, Blind: true}
		}},
		{"serving", "", func(p *patient) { p.Unsaved = 8 }},
		{"serving lapsed", "3 of this node's 100", func(p *patient) { p.Unsaved, p.Lapsed = 3, 3 }},
		{"serving copied-folder", "3 of its records and pointers", func(p *patient) { p.Unsaved, p.Lapsed, p.Waiting = 3, 3, 3 }},
		{"serving backup-outdated", "renewing 2 of its", func(p *patient) { p.Missing = 2 }},
		{"serving identity-in-use", "A node at 192.0.2.7", func(p *patient) {
			p.TwinSeen, p.TwinAddress = time.Unix(1, 0), netip.MustParseAddr("192.0.2.7")
		}},
		{"serving unsaved", "40 of this node's 100", func(p *patient) { p.Unsaved = 40 }},
		{"serving unsaved", "lanternway forget PEERKEY", func(p *patient) { p.Unsaved, p.awaited = 40, 5 }},
		{"serving failed", "12 have no room", func(p *patient) {
			p.Unsaved, p.failures = 1, lanternway.Failures{Count: 1, Err: errors.New("12 have no room")}
		}},
		{"serving store-full", "happened 7 times", func(p *patient) { p.Declined, p.Declining = 7, true }},
		{"serving", "", func(p *patient) { p.Declined, p.refusals = 7, []refusal.Tally{{Gateway: "router", Total: 9}} }},
		{"serving refused", "2000 keys for a BitTorrent client", func(p *patient) {
			p.refusals = []refusal.Tally{{Gateway: "tracker", Reason: refusal.Reason{Fix: "Have fewer."}, Keys: 2000}}
		}},
		{"serving attacked", "3 of this node's 100", func(p *patient) { p.Attacked = 3 }},
		{"serving crowded", "under attack", func(p *patient) { p.Crowded = true }},
		{"serving unsent", "900 of the node's 1000", func(p *patient) { p.Unsent = 900 }},
		{"serving version", "", func(p *patient) { p.Dropped = map[string]uint64{"other_version": 2000} }},
	} {
		p := patient{listen: netip.MustParseAddrPort("[::]:7533"), Status: lanternway.Status{
			Role: lanternway.Serving, BootstrapPeers: 2, Contacts: 200, NetworkSize: 5000, Published: 100, Uptime: time.Hour,
			Sent: map[string]lanternway.Traffic{"lookup": {Packets: 1000}}, Received: lanternway.Traffic{Packets: 1000},
		}}
		tt.ail(&p)
		findings := diagnose(p)
		codes := strings.Join(each(findings, func(f Finding) string { return f.Code }), " ")
		if codes != tt.codes || !strings.Contains(fmt.Sprint(findings), tt.says) {
			t.Errorf("got %v, want %s saying %q", findings, tt.codes, tt.says)
		}
		for _, f := range findings {
			if p.lookups != nil && (f.Level == levelGood || failing(findings) == nil) {
				t.Errorf("lookups fail, and %v passes for healthy", findings)
			}
			if f.Fix == "" && (f.Level == levelWarning || f.Level == levelProblem) {
				t.Errorf("%s has no fix", f.Code)
			}
			if !strings.Contains(string(guide), "`"+f.Code+"`") {
				t.Errorf("the troubleshooting guide lacks %s", f.Code)
			}
		}
	}
}

func TestARestoredFileIsNotTakenForAFullDisk(t *testing.T) {
	p := ProblemOf(fmt.Errorf("%w: %w", lanternway.ErrDisk, files.NotOurs("it has another identity")))
	if p.Type != typePrefix+"disk" || p.Hint != afterRestore {
		t.Errorf("got %+v", p)
	}
}
