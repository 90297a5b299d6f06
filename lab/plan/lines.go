package plan

import (
	"iter"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/scenario"
)

// Run returns the first line of a history. epoch is the true time at time 0.
func (p *Plan) Run(mode, replay, commit string, epoch time.Time) history.Run {
	s := p.Scenario
	return history.Run{
		Scenario: s.Name, Mode: mode, Seed: s.Seed, Nodes: s.Network.Nodes, Replay: replay, Commit: commit,
		Epoch: epoch, From: p.From, Until: p.Until, Phases: p.Phases(),
		ClockSkew: s.Network.ClockSkew, Links: p.Links.Parameters, Expect: s.Expect,
	}
}

// Phases returns the scenario's phases.
func (p *Plan) Phases() (phases []history.Phase) {
	for _, phase := range p.Scenario.Phases {
		phases = append(phases, history.Phase{Name: phase.Name, From: p.From + phase.At, Until: p.From + phase.At + phase.Lasts})
	}
	return phases
}

// Lines yields the lines of the history that the plan alone decides: the peers,
// the faults, and the targets of all but kill-holders.
func (p *Plan) Lines() iter.Seq[history.Line] {
	return func(yield func(history.Line) bool) {
		for id, peer := range p.Peers {
			if !yield(history.Line{Peer: &history.Peer{
				ID: PeerID(id), Position: uint64(peer.Position), Attacker: !peer.Honest(), NAT: peer.NAT,
				Spammer: !peer.Honest() && p.Attacks[peer.Attack].Kind == scenario.Spam,
				Clock:   peer.Clock, Settled: peer.First && p.Scenario.Start == scenario.Settled,
				Marooned: peer.Marooned,
			}}) {
				return
			}
		}
		for _, line := range p.faultsAndTargets() {
			if !yield(line) {
				return
			}
		}
	}
}

func (p *Plan) faultsAndTargets() (lines []history.Line) {
	targets := func(keys []KeyID, by string, at time.Duration) {
		for _, key := range keys {
			lines = append(lines, history.Line{Target: &history.Target{Key: key, By: by, At: at}})
		}
	}
	for _, a := range p.Attacks {
		targets(a.Targets, a.Kind, 0)
	}
	for _, e := range p.Events {
		lines = append(lines, history.Line{Fault: &history.Fault{
			Kind: history.FaultKind(e.Do), At: e.From, Until: e.Until, Share: e.Share, Side: e.Side, PacketsPerSecond: e.PacketsPerSecond,
		}})
		if e.Do == scenario.FlashCrowd {
			targets(e.Targets, e.Do, e.From)
		}
	}
	return lines
}
