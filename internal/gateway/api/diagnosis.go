package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// A Finding is one thing about a node, in words for whoever runs it. The status
// page and the status command both show these as they are.
type Finding struct {
	// Code is for scripts, since the words may change. docs/guides/troubleshooting.md lists them.
	Code   string `json:"code"`
	Level  Level  `json:"level"`
	Title  string `json:"title"`
	Detail string `json:"detail"`
	// Fix says what to do, if there is anything.
	Fix string `json:"fix,omitempty"`
}

// A Level is how much a Finding matters.
type Level string

const (
	levelGood    Level = "good"
	levelNote    Level = "note"    // it should pass by itself
	levelWarning Level = "warning" // the node works, but less well than it could
	levelProblem Level = "problem" // the node does not do its job
)

const (
	// settling is how long a new node is given to show what it can do.
	settling = 30 * time.Second
	// hush is a silence that means something, since an idle node asks for a sign of life after 15 seconds at most.
	hush = 18 * time.Second
	// inVain is as telling if it has been asking all along.
	inVain = 3 * time.Second
	// listing is how long it is given to list the members of its zone, once peers answer.
	listing = 10 * time.Minute
	// farOff is the error in a clock that is worth a warning.
	farOff = 2 * time.Minute
)

// A patient is all that a diagnosis goes by.
type patient struct {
	lanternway.Status
	listen   netip.AddrPort
	private  bool
	refusals []refusal.Tally
	failures lanternway.Failures
	// lookups is why a test lookup has not settled, and awaited counts the missing members that the node then waits for.
	lookups error
	awaited int
}

// cutOff reports whether a node that has joined has nobody left to talk to. Its role is then only what it last was.
func (p patient) cutOff() bool {
	return p.Unheard > settling || p.Role == lanternway.Client && p.Contacts == 0
}

// members counts the peers that strangers can reach and that answer, the node included if it is one.
func (p patient) members() int {
	if p.Role == lanternway.Client {
		return max(p.Contacts, p.NetworkSize)
	}
	return max(p.Contacts+1, p.NetworkSize)
}

// checks each look for one thing, and return nil if they do not find it. The
// first always finds something, and the rest go from grave to slight.
var checks = []func(patient) *Finding{
	standing, viaGateways,
	objections, badDisk, badClock, twin, unintroduced, mostlySilent, tooFewPeers, tooFewAnswer, storeLost, outdated,
	failed, storeFull, overloaded, attacked, crowded, copied, backupEnded, lapsed, unsaved, unsent, capped,
	otherVersion,
}

// diagnose is the one judge of a node's health. Its first finding is the headline, and is good only if lookups work.
func diagnose(p patient) (findings []Finding) {
	if f := lookupsFail(p); f != nil && standing(p).Level != levelProblem {
		findings = append(findings, *f)
	}
	for _, check := range checks {
		if f := check(p); f != nil {
			findings = append(findings, *f)
		}
	}
	return append(findings, refused(p)...)
}

func standing(p patient) *Finding {
	switch {
	case p.Role == lanternway.Joining:
		return notJoined(p)
	case p.cutOff():
		return unheard(p)
	case p.Role == lanternway.Client:
		return unreachable(p)
	case p.Role == lanternway.CatchingUp:
		return &Finding{
			"catching-up", levelNote, "Reachable, and catching up",
			"Other peers can reach this node. It is fetching the records that it should hold, and will then serve them.", "",
		}
	}
	level := levelGood
	if mostlySilent(p) != nil || p.lookups != nil {
		level = levelNote
	}
	return &Finding{
		"serving", level, "Reachable and serving",
		"Other peers can reach this node. It guides their lookups, and holds its share of their records.", "",
	}
}

func notJoined(p patient) *Finding {
	if p.BootstrapPeers == 0 && !p.KnowsOthers {
		return &Finding{
			"alone", levelNote, "Waiting for the first members",
			"This node was given no bootstrap peers, so it waits for others to come to it.",
			fmt.Sprintf("If you are founding this network, open UDP port %d and give the others what \"lanternway invite\" prints. "+
				"If you are joining, ask a member for a link.", p.listen.Port()),
		}
	}
	f := &Finding{
		"no-peers", levelProblem, "Not connected", "No peer answers, so this node can neither publish nor look anything up. It keeps trying.",
		"Check that this machine is online and that its firewall lets UDP out. If so, ask a member for a new link, and run \"lanternway join LINK\".",
	}
	if p.Uptime < listing && p.Contacts > 0 && p.Received.Packets > 0 {
		f.Code, f.Level, f.Title = "joining", levelNote, "Joining"
		f.Detail, f.Fix = "Peers answer, and the node is learning who the members are. In a large network that takes a minute or two.", ""
	} else if p.Uptime < settling {
		f.Code, f.Level, f.Title = "joining", levelNote, "Joining"
		f.Detail = "The node has just started. If no peer answers within a few seconds, something is wrong."
	}
	switch {
	case p.ClockAhead.Abs() > network.Skew:
		f.Detail, f.Fix = "Peers answer, but they refuse this node because of its clock.", "Put the clock right, as it says below."
	case objections(p) != nil && objections(p).Level == levelProblem:
		f.Detail, f.Fix = "Peers answer, but they turn this node away.", "See the next finding."
	case objections(p) != nil && p.Objections.Asked == 1: // Its answer has come through, so no firewall is in the way.
		f.Detail, f.Fix = "The only bootstrap peer answers, but it turns this node away.", "See the next finding."
	case p.listen.Addr().IsLoopback() && !p.private:
		f.Fix = fmt.Sprintf("The node listens only on loopback. Start it with --listen :%d.", p.listen.Port())
	}
	return f
}

func unintroduced(p patient) *Finding {
	in := p.Introduction
	if !in.Waiting || p.Role == lanternway.Joining || p.cutOff() {
		return nil
	}
	f := &Finding{
		"unintroduced", levelWarning, "Not sure that this is the whole network",
		"Most of the peers in this node's link do not answer, and the rest might be hiding the network from it. So it calls nothing saved yet.",
		"Ask a member for a new link, and start the node with it. Otherwise it waits until more of those peers answer, or more members are on.",
	}
	if in.Blind && in.Expected == 0 {
		f.Level, f.Detail = levelProblem, "One of this node's bootstrap peers does not answer, and the others do not list it. "+
			"They might be hiding the network from it, so its lookups time out, and it calls nothing saved."
		f.Fix = "Ask a member whose node works for a link, and start the node with it. " +
			"If you trust the bootstrap peers that answer, you can instead start it with only those."
	} else if in.Blind {
		f.Level, f.Detail = levelProblem, fmt.Sprintf("This node's link speaks of %d members, and it has found %d. Either most have left, or those few are hiding the rest from it. "+
			"So its lookups time out, and it calls nothing saved.", in.Expected, p.members())
		f.Fix = "Ask a member whose node works for a new link, and start the node with it. If it has worked with an earlier link, that will do too. " +
			"If you know that so few are left, remove the line \"members\" and the peers that have left from network.toml in the data folder, and start it without a link. " +
			"The Debian service takes its link from /etc/lanternway/network.toml, so put the new link or the edited file there."
	}
	return f
}

func unheard(p patient) *Finding {
	if p.Moved && p.Role != lanternway.Client && !p.KnowsOthers {
		return &Finding{
			"no-peers", levelProblem, "Not connected: this node's address has changed",
			"The others know only the old one, and their routers drop this node's calls, so they can find and publish nothing.",
			`Send them what "lanternway invite" prints now, and have each run "lanternway join LINK". Or have one of them open its port.`,
		}
	}
	if p.BootstrapPeers == 0 && !p.KnowsOthers && p.Role != lanternway.Client {
		return &Finding{
			"no-peers", levelWarning, "Nobody else is here",
			"Other peers have reached this node before, but none is heard from now. Either they are all off, or this machine is offline.",
			fmt.Sprintf("If a member's node is running, check that this machine is online and that UDP port %d still leads to it. "+
				"If its address has changed, the others need a new link.", p.listen.Port()),
		}
	}
	return &Finding{
		"no-peers", levelProblem, "Not connected", "The members that this node knows have stopped answering, so it can find nothing of theirs, and they nothing new of its own. It keeps trying.",
		"Check that this machine is online. If so, the community's reachable nodes may be off or have moved: ask whoever runs one " +
			`for a new link, and run "lanternway join LINK".`,
	}
}

func unreachable(p patient) *Finding {
	works := "Publishing and lookups work."
	if p.lookups != nil {
		works = "Some members answer."
	} else if p.members() < max(record.Quorum, p.NeededToSave) {
		works = "Lookups work."
	}
	if p.Uptime < settling {
		return &Finding{
			"probing", levelNote, "Connected", works + " The node is finding out whether strangers can reach it.",
			fmt.Sprintf("If this lasts, forward UDP port %d on your router to this machine.", p.listen.Port()),
		}
	}
	return &Finding{
		"unreachable", levelWarning, "Connected, but not reachable",
		works + " But strangers cannot reach this node, so it holds nothing for the community.",
		wayIn(p),
	}
}

// wayIn says what stands between strangers and the node.
func wayIn(p patient) string {
	port, mapped, seen := p.listen.Port(), p.Mapping.External, p.Mapping.External
	if i := slices.IndexFunc(p.Addresses, func(a netip.AddrPort) bool { return a.Addr().Is4() }); i >= 0 {
		seen = p.Addresses[i]
	}
	switch {
	case !mapped.IsValid():
		fix := fmt.Sprintf("Forward UDP port %d on your router to this machine, and let it through this machine's firewall. "+
			"The node notices within a minute or two.", port)
		if p.Mapping.Err != nil && !errors.Is(p.Mapping.Err, lanternway.ErrNoRouter) {
			fix += " Or turn on UPnP or NAT-PMP in the router, and the node sees to the port itself."
		}
		return fix
	case mapped.Addr() != seen.Addr():
		return fmt.Sprintf("Your router forwards from %v, but others see this node at %v, so a second router is in the way. "+
			"Forward UDP port %d on that one too. If it is your provider's, nothing can be done.", mapped.Addr(), seen.Addr(), mapped.Port())
	case mapped != seen:
		return fmt.Sprintf("Your router forwards port %d, but sends this node's packets out from another. "+
			"Something else here may have UDP port %d, so choose another with --listen.", mapped.Port(), port)
	}
	return fmt.Sprintf("Your router says that it forwards the port. Let UDP port %d through this machine's firewall.", port)
}

func badDisk(p patient) *Finding {
	if p.DiskErr == nil {
		return nil
	}
	if errors.Is(p.DiskErr, files.ErrNotOurs) {
		return &Finding{
			"disk", levelProblem, "The data folder has changed",
			fmt.Sprintf("The node refuses what needs the disk: %v.", p.DiskErr),
			"Mount its disk again if that has gone, or " + afterRestore + ".",
		}
	}
	return &Finding{
		"disk", levelProblem, "The disk is full or failing",
		fmt.Sprintf("The node refuses what needs the disk: %v.", p.DiskErr),
		"Free some space on the disk that has the node's data folder, or if it has room, see why it fails or does not answer. The node then carries on by itself.",
	}
}

func storeLost(p patient) *Finding {
	if !p.StoreLost {
		return nil
	}
	step := `run "lanternway forget --anew", which starts the community anew.`
	if p.awaited > 0 {
		step = `run "lanternway forget PEERKEY" for each member that "lanternway forget" lists.`
	}
	level := levelWarning
	if p.Role == lanternway.Joining {
		level = levelProblem // It makes no test lookup, and must not pass for a founder whose members have yet to come.
	}
	return &Finding{
		"store-lost", level, "This node may lack its community's records",
		"It has replaced the only member, or has started without its store or on a copy from when it was alone, or has joined only such nodes. " +
			"It has found no member who has the earlier records, so lookups of keys that it has nothing for time out.",
		"Restore a recent data folder, or bring back an earlier member that others can reach. If there is none, " + step,
	}
}

func badClock(p patient) *Finding {
	if p.ClockAhead.Abs() <= farOff {
		return nil
	}
	off, way := p.ClockAhead.Round(time.Second), "ahead of"
	if off < 0 {
		way = "behind"
	}
	return &Finding{
		"clock", levelWarning, "The clock is wrong",
		fmt.Sprintf("It is %v %s other peers' clocks. Records expire by it, and peers refuse a node that is %.0f minutes off.",
			off.Abs(), way, network.Skew.Minutes()),
		fmt.Sprintf("Turn on automatic time for this machine. If you cannot, add %v to the node's --clock-offset.", -off),
	}
}

func mostlySilent(p patient) *Finding {
	detail := fmt.Sprintf("%d of the %d members around this node do not answer.", p.Silent, p.Listed)
	switch {
	case p.Role == lanternway.Joining || p.cutOff():
		return nil
	case (p.Unheard > hush || p.Unanswered > inVain) && p.KnowsOthers:
		detail = "None has answered in the last few seconds."
	case 2*p.Silent <= p.Listed:
		return nil
	}
	return &Finding{
		"silent", levelWarning, "Most members have stopped answering",
		detail + " Lookups and publishes may fail until they are back.",
		"Ask them whether their nodes are running. If so, something blocks the way from this machine to theirs.",
	}
}

// portsNeeded returns how many more peers strangers must be able to reach for records to be saved, if that is known.
func (p patient) portsNeeded() int {
	if p.Role == lanternway.Joining || p.cutOff() || tooFewAnswer(p) != nil {
		return 0
	}
	return max(record.Quorum-p.members(), 0)
}

func tooFewPeers(p patient) *Finding {
	needed := p.portsNeeded()
	if needed == 0 {
		return nil
	}
	f := &Finding{
		"few-peers", levelWarning, fmt.Sprintf("Saving needs %d more open ports", needed),
		fmt.Sprintf("It takes %d peers that strangers can reach to save a record, and this node knows of %d. "+
			"Until there are more, records can be found, but only while one of those is running.",
			record.Quorum, p.members()),
		"Ask more members to forward their ports. The node then saves its records by itself.",
	}
	if needed == 1 {
		f.Title = "Saving needs one more open port"
	}
	if p.Silent >= needed {
		f.Fix = "Ask the members who have stopped answering to start their nodes. The node then saves its records by itself."
	}
	if p.BehindRouters > 0 {
		connected := p.members() + p.BehindRouters
		f.Detail = fmt.Sprintf("%d members are connected, %d from behind a router. %s",
			connected, p.BehindRouters, f.Detail)
	}
	return f
}

// tooFewAnswer is for a community that has had so many members that a quorum of them does not do.
func tooFewAnswer(p patient) *Finding {
	unknown := p.Role == lanternway.Joining || p.cutOff() || p.Uptime < settling || p.Introduction.Waiting
	if unknown || p.NeededToSave <= max(record.Quorum, p.members()) {
		return nil
	}
	return &Finding{
		"few-answer", levelWarning, "Saving needs more members to answer",
		fmt.Sprintf("It takes %d of this community's members to save a record, and about %d answer. The rest may be beyond a split in the network. "+
			"Records can be found meanwhile, and the node saves them by itself later.", p.NeededToSave, p.members()),
		bringBack,
	}
}

func overloaded(p patient) *Finding {
	const effect = " Calls take longer, and some are turned away as busy. Answers stay right."
	switch p.Overload {
	case lanternway.OverloadProcessor:
		return &Finding{
			"overloaded", levelWarning, "Overloaded: this machine is too busy", "Packets wait for the node to read them." + effect,
			"Make fewer calls at once, or give the node more of the processor.",
		}
	case lanternway.OverloadLink:
		return &Finding{
			"overloaded", levelNote, "Overloaded: the link is full",
			"What the node sends is queueing on the way, so it has slowed down to leave room for other traffic." + effect, "",
		}
	case lanternway.OverloadCap:
		return &Finding{
			"overloaded", levelNote, "Overloaded: at the upload cap",
			fmt.Sprintf("The node's own work waits, so as to stay under %d kB/s.", p.UploadCap/1000) + effect, "If your line has room to spare, raise the cap on the page, or with --upload-cap.",
		}
	case lanternway.OverloadPeers:
		return &Finding{
			"overloaded", levelWarning, "Overloaded: other peers are slow", "Much of the network answers late, so the node sends less." + effect,
			"Wait. If it lasts and other members do not see it, check this machine's connection.",
		}
	}
	return nil
}

func attacked(p patient) *Finding {
	if p.Attacked == 0 {
		return nil
	}
	return &Finding{
		"attacked", levelWarning, "A key of yours is under attack",
		fmt.Sprintf("Fake peers crowd around %d of this node's %d keys, so as to hide them. A record that is saved "+
			"can be found all the same.", p.Attacked, p.Published),
		"Keep the node running, and tell your community. The status page and /v1/published list those keys first.",
	}
}

func crowded(p patient) *Finding {
	if !p.Crowded {
		return nil
	}
	return &Finding{
		"crowded", levelNote, "A key near this node is under attack",
		"Fake peers crowd around it, or lately did. The node copies the records that it holds there to other places, which takes some traffic.", "",
	}
}

func lapsed(p patient) *Finding {
	if p.Lapsed <= p.Waiting || p.Role == lanternway.Joining || p.cutOff() {
		return nil
	}
	return &Finding{
		"lapsed", levelWarning, "Renewals are behind",
		fmt.Sprintf("%d of this node's %d records have expired while they wait to be renewed, so nobody finds those for now.", p.Lapsed, p.Published),
		"After a sleep, an outage or a time off, wait. If it lasts, the node's link or upload cap cannot carry so many renewals: " +
			"raise --upload-cap, provide fewer keys, or give them a longer --ttl.",
	}
}

// unsaved allows for the few records that are being renewed at any moment.
func unsaved(p patient) *Finding {
	isExplained := p.Role == lanternway.Joining || p.cutOff() || cmp.Or(tooFewPeers(p), tooFewAnswer(p)) != nil
	if 10*p.Unsaved <= p.Published || p.Uptime < settling || isExplained {
		return nil
	}
	f := &Finding{
		"unsaved", levelNote, "Not everything is saved yet",
		fmt.Sprintf("Receipts are missing for %d of this node's %d records. Others may not find those for now.", p.Unsaved, p.Published), "",
	}
	if p.awaited > 0 {
		f.Detail += fmt.Sprintf(" The node waits for %d members, whose place newcomers cannot take.", p.awaited)
		f.Fix = "If this lasts, " + bringBack
	}
	return f
}

func unsent(p patient) *Finding {
	var sent uint64
	for _, t := range p.Sent {
		sent += t.Packets
	}
	if !most(p.Unsent, sent) {
		return nil
	}
	return &Finding{
		"unsent", levelWarning, "Packets do not leave this machine",
		fmt.Sprintf("The system has refused %d of the node's %d packets since it started.", p.Unsent, sent),
		"Unless the machine has been offline, let lanternway send UDP through its firewall.",
	}
}

// capped is only a note, since a flood looks the same.
func capped(p patient) *Finding {
	shed := p.Dropped["over_cap"]
	if !most(5*shed, shed+p.Received.Packets) {
		return nil
	}
	return &Finding{
		"capped", levelNote, "More is asked than the upload cap allows",
		fmt.Sprintf("To stay under %d kB/s, the node has turned away %d requests since it started. Other peers answer those.", p.UploadCap/1000, shed),
		"If your line has room to spare, raise the cap on the page, or with --upload-cap.",
	}
}

// otherVersion is only a note, since anyone can send such packets.
func otherVersion(p patient) *Finding {
	if foreign := p.Dropped["other_version"]; !most(foreign, foreign+p.Received.Packets) {
		return nil
	}
	return &Finding{
		"version", levelNote, "Others may have moved on", "Most packets that arrive are not in this version of the protocol.",
		"Ask your community which release of Lanternway it runs.",
	}
}

// most reports whether part is most of whole, and too many to be chance.
func most(part, whole uint64) bool { return part >= 20 && 2*part > whole }
