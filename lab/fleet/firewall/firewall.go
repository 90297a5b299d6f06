//go:build linux

// Package firewall makes a machine's kernel treat the packets between peers as a plan says. nftables rules lose them,
// block them, and stand in for NATs. A queue in this process delays them.
//
// Packets between peers are dropped only on their way in, since the sender can see a drop on the way out. The
// rules match the addresses of this machine's peers and nothing else. They belong to a socket, so the kernel removes
// them when the process ends, however it ends. `nft list table ip lanternway` shows them.
package firewall

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"github.com/google/nftables"

	"github.com/lanternway/lanternway/lab/fleet/layout"
	"github.com/lanternway/lanternway/lab/meter"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// A Firewall is the rules of one machine. Only Delays is safe for concurrent use.
type Firewall struct {
	delayer
	plan  *plan.Plan
	table *table

	// A packet departs, travels, and after its delay arrives.
	depart, travel, arrive *nftables.Chain

	everyone, ours, blocked, natted, holes *nftables.Set
	// A peer that has been rebound listens where it did, and its packets are rewritten on their way.
	outward, inward, vacated *nftables.Set
	// sides holds the two sides of each partition, by its index among the events.
	sides map[int][2]*nftables.Set

	inForce []int
}

// Raise puts the rules for one machine of a layout in place. watch is told of every packet that reaches the end of its
// delay, and is called from several goroutines.
func Raise(p *plan.Plan, l *layout.Layout, machine int, watch func(from, to plan.PeerID)) (*Firewall, error) {
	t, err := newTable()
	if errors.Is(err, os.ErrPermission) {
		return nil, errors.New("cannot add firewall rules: that takes root or CAP_NET_ADMIN, and no other run of the lab on this machine")
	} else if err != nil {
		return nil, fmt.Errorf("cannot add firewall rules (%w); that takes Linux 5.12 or later, with nf_tables", err)
	}
	f := &Firewall{plan: p, table: t, delayer: delayer{links: p.Links, layout: l, watch: watch}}
	if err := f.start(); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot open a packet queue (%w); the kernel needs nfnetlink_queue", err), f.Close())
	}
	f.fillSets(l, machine)
	f.addRouters()
	f.addTravel()
	if err := t.commit(); errors.Is(err, os.ErrPermission) {
		return nil, errors.Join(fmt.Errorf("%w; network.rebind_per_hour rewrites packets, which takes root", err), f.Close())
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("%w; it needs nft_numgen, nft_dup_ipv4, nft_compat and xt_NFQUEUE", err), f.Close())
	}
	return f, nil
}

// SetInForce begins or ends one of the plan's events. Only partitions and bursts of loss change anything.
func (f *Firewall) SetInForce(event int, inForce bool) error {
	f.inForce = slices.DeleteFunc(f.inForce, func(e int) bool { return e == event })
	if inForce {
		f.inForce = append(f.inForce, event)
	}
	f.table.conn.FlushChain(f.travel)
	f.addTravel()
	return f.table.commit()
}

// Rebind moves a peer of this machine to the last of its addresses. It listens at the first.
func (f *Firewall) Rebind(addresses []netip.AddrPort) error {
	listen, old, next := key(addresses[0]), key(addresses[len(addresses)-2]), key(addresses[len(addresses)-1])
	if len(addresses) > 2 {
		f.table.remove(f.outward, listen)
	}
	f.table.add(f.outward, nftables.SetElement{Key: listen, Val: next})
	f.table.add(f.inward, nftables.SetElement{Key: next, Val: listen})
	f.table.add(f.vacated, nftables.SetElement{Key: old})
	return f.table.commit()
}

// Close removes the rules.
func (f *Firewall) Close() error { return errors.Join(f.table.close(), f.stop()) }

func (f *Firewall) fillSets(l *layout.Layout, machine int) {
	addressesOf := func(name string, chosen func(plan.PeerID, *plan.Peer) bool) *nftables.Set {
		var keys [][]byte
		for id := range f.plan.Peers {
			if chosen(plan.PeerID(id), &f.plan.Peers[id]) {
				for _, addr := range l.Addresses(plan.PeerID(id)) {
					keys = append(keys, key(addr))
				}
			}
		}
		return f.table.set(nftables.Set{Name: name, KeyType: addressType}, keys...)
	}
	f.everyone = addressesOf("everyone", func(plan.PeerID, *plan.Peer) bool { return true })
	f.ours = addressesOf("ours", func(id plan.PeerID, _ *plan.Peer) bool { return l.Machine(id) == machine })
	f.natted = addressesOf("natted", func(id plan.PeerID, p *plan.Peer) bool { return p.NAT && l.Machine(id) == machine })
	f.blocked = f.table.set(nftables.Set{Name: "blocked", KeyType: classesType}, f.blockedClasses()...)

	f.sides = map[int][2]*nftables.Set{}
	for i, e := range f.plan.Events {
		side := func(name string, cutOff bool) *nftables.Set {
			return addressesOf(fmt.Sprint(name, i), func(id plan.PeerID, p *plan.Peer) bool {
				_, listed := slices.BinarySearch(e.Side, id)
				return p.Honest() && listed == cutOff
			})
		}
		if e.Do == scenario.Partition {
			f.sides[i] = [2]*nftables.Set{side("side", true), side("rest", false)}
		}
	}
}

func (f *Firewall) blockedClasses() (keys [][]byte) {
	classes := plan.PeerID(min(len(f.plan.Peers), plan.Classes))
	for from := range classes {
		for to := range classes {
			if f.plan.Links.Blocked(from, to) {
				keys = append(keys, slices.Concat(portKey(uint16(from)), portKey(uint16(to))))
			}
		}
	}
	return keys
}

// addRouters adds the chains. The two at the ends do what a peer's own router would.
func (f *Firewall) addRouters() {
	t := f.table
	f.holes = t.set(nftables.Set{Name: "holes", KeyType: pairType, Dynamic: true, HasTimeout: true, Timeout: meter.Memory, Size: maxHoles})
	f.outward = t.set(nftables.Set{Name: "outward", KeyType: addressType, DataType: addressType, IsMap: true})
	f.inward = t.set(nftables.Set{Name: "inward", KeyType: addressType, DataType: addressType, IsMap: true})
	f.vacated = t.set(nftables.Set{Name: "vacated", KeyType: addressType})

	f.depart = t.chain("depart", nftables.ChainHookOutput, 0)
	f.travel = t.chain("travel", nftables.ChainHookInput, 0)
	f.arrive = t.chain("arrive", nftables.ChainHookInput, 1)

	t.rule(f.depart, isCopy, accept)
	t.rule(f.arrive, isCopy, accept)

	// No lie can aim a peer at anything outside the run.
	t.rule(f.depart, in(f.ours, source), notIn(f.everyone, destination), drop)
	rebinds := f.plan.Scenario.Network.RebindPerHour > 0
	if rebinds {
		t.rule(f.depart, rewrite(source, f.outward))
	}
	t.rule(f.depart, in(f.natted, source), remember(f.holes, source, destination))

	t.rule(f.arrive, in(f.vacated, destination), drop)
	t.rule(f.arrive, in(f.natted, destination), notIn(f.holes, destination, source), drop)
	t.rule(f.arrive, in(f.natted, destination), remember(f.holes, destination, source))
	if rebinds {
		t.rule(f.arrive, rewrite(destination, f.inward))
	}
	// The kernel stamped the packet before its delay, so a node would take the delay for time in its own socket, and
	// itself for overloaded. A copy that goes through the loopback device is stamped afresh.
	t.rule(f.arrive, in(f.ours, destination), replaceByCopy)
}

// maxHoles bounds the addresses that all the NATs of a machine remember.
const maxHoles = 1 << 22

// addTravel adds the rules for what happens between the routers.
func (f *Firewall) addTravel() {
	t := f.table
	t.rule(f.travel, isCopy, accept)
	t.rule(f.travel, notIn(f.ours, destination), accept)
	t.rule(f.travel, classesIn(f.blocked), drop)
	t.rule(f.travel, byChance(f.plan.Scenario.Network.Loss), drop)
	for _, i := range f.inForce {
		switch e, sides := f.plan.Events[i], f.sides[i]; e.Do {
		case scenario.LossBurst:
			t.rule(f.travel, byChance(e.Share), drop)
		case scenario.Partition:
			t.rule(f.travel, in(sides[0], source), in(sides[1], destination), drop)
			t.rule(f.travel, in(sides[1], source), in(sides[0], destination), drop)
		}
	}
	t.rule(f.travel, enqueue(firstQueue, len(f.queues)))
}
