package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
)

// MaxIDs bounds the first peers, so that a slip of the finger is an error
// rather than a machine out of memory.
const MaxIDs = 10_000_000

// validate checks what no single key shows, and returns the first fault.
func (s *Scenario) validate() error {
	n, c := s.Network, s.Churn
	err := cmp.Or(
		s.oneOf("start", s.Start, Settled, Grown),
		s.require("scale", s.Scale > 0, "must be above 0"),
		s.require("setup", s.Setup >= time.Second, "must be at least 1s"),
		s.require("joins", s.Joins < s.Setup, "must be shorter than the setup, which is %v", s.Setup),
		s.require("network.nodes", n.Nodes >= 1 && n.Nodes <= MaxIDs, "must be from 1 to %d", MaxIDs),
		s.require("network.rtt_p99", n.RTTP99 >= n.RTTMedian, "must be at least rtt_median, which is %v", n.RTTMedian),
		s.require("churn", c.SameDisk+c.OldDisk+c.EmptyDisk <= 1+1e-9, "same_disk, old_disk and empty_disk add up to more than 1"),
		s.require("records.ttl", s.Records.TTL >= time.Second, "must be at least 1s"),
		s.require("records.lease_ttl", s.Records.LeaseTTL >= time.Second, "must be at least 1s"),
		s.require("load.light_share", s.Load.LightShare+s.Load.NewcomerShare <= 1, "leaves no room for newcomer_share"),
		s.require("network.upload_cap", n.UploadCap == 0 || n.UploadCap >= rpc.MinCap, "must be at least %d", rpc.MinCap),
		s.require("records.popular_providers", s.Records.PopularProviders >= 1, "must be at least 1"),
	)
	for i, a := range s.Attacks {
		err = cmp.Or(err, s.validateAttack(fmt.Sprintf("attack.%d.", i), a))
	}
	for i, e := range s.Events {
		err = cmp.Or(err, s.validateEvent(fmt.Sprintf("event.%d.", i), e))
	}
	for i := range s.Phases {
		err = cmp.Or(err, s.validatePhase(i))
	}
	return cmp.Or(err, s.require("attack", s.Honest() >= 1, "the shares leave no honest peer"))
}

func (s *Scenario) validateAttack(table string, a Attack) error {
	err := s.oneOf(table+"kind", a.Kind, Sybil, Eclipse, Spam)
	for _, b := range a.Behave {
		err = cmp.Or(err, s.oneOf(table+"behave", b, Misroute, Withhold, Replay, Forge, Stall, Silent,
			Bluff, Decoy, Recant, Frame, Pad, Linger, Freeze, Feign, Drag, Lure, Lag, Island, Owe, Drip, Vouch, Lost, Starve))
	}
	if a.Tactic != "" {
		err = cmp.Or(err, s.oneOf(table+"tactic", a.Tactic, Tactics...))
	}
	return cmp.Or(err,
		s.require(table+"tactic", a.Tactic == "" || a.Shape == Adaptive, `is for shape = "adaptive"`),
		s.require(table+"density", a.Density == 0 || a.Shape == Adaptive, `is for shape = "adaptive"`),
		s.require(table+"rtt", a.RTT > 0 || !s.given(table+"rtt"), "must be above 0; leave it out for links like those of honest peers"),
		s.onlyFor(table+"share", a.Kind, Sybil),
		s.onlyFor(table+"ids", a.Kind, Eclipse),
		s.onlyFor(table+"shape", a.Kind, Eclipse),
		s.onlyFor(table+"when", a.Kind, Eclipse),
		s.onlyFor(table+"arrives", a.Kind, Eclipse, Spam),
		s.require(table+"arrives", a.Arrives < 0 || !s.given(table+"when"), "takes the place of when, so leave one of them out"),
		s.require(table+"arrives", a.Arrives <= s.Duration, "comes after the end of the run, at %v", s.Duration),
		s.onlyFor(table+"owners", a.Kind, Spam),
		s.onlyFor(table+"providers", a.Kind, Eclipse, Spam),
		s.onlyFor(table+"neighbours", a.Kind, Eclipse),
		s.onlyFor(table+"same_keys", a.Kind, Eclipse, Spam),
		s.require(table+"providers", a.Providers >= 1, "must be at least 1"),
		s.onlyFor(table+"keys", a.Kind, Eclipse, Spam),
		s.onlyFor(table+"lookups_per_second", a.Kind, Eclipse, Spam),
		s.oneOf(table+"shape", a.Shape, Tight, Region, Adaptive),
		s.oneOf(table+"when", a.When, BeforePublish, AfterPublish),
		s.require(table+"keys", a.Keys >= 1 && a.Keys <= MaxIDs, "must be from 1 to %d", MaxIDs),
		s.require(table+"ids", a.IDs <= MaxIDs, "must be at most %d", MaxIDs),
		s.require(table+"owners", a.Owners <= MaxIDs, "must be at most %d", MaxIDs),
	)
}

func (s *Scenario) validateEvent(table string, e Event) error {
	return cmp.Or(
		s.oneOf(table+"do", e.Do, Partition, Kill, PowerLoss, Pause, KillHolders, FlashCrowd, JoinWave, LossBurst, Surge, Throttle, Suspend, ClockJump, Batch),
		s.oneOf(table+"disk", e.Disk, SameDisk, OldDisk, EmptyDisk),
		s.require(table+"at", e.At <= s.Duration, "comes after the end of the run, at %v", s.Duration),
		s.require(table+"share", e.Share <= 1 || e.Do == JoinWave, "is a share, so it must be between 0 and 1"),
		s.require(table+"by_hand", !e.ByHand || e.Do == PowerLoss, `is for do = "power-loss"`),
		s.require(table+"by", (e.By != 0) == (e.Do == ClockJump), `must be given for do = "clock-jump", and for nothing else`),
		s.require(table+"keys", e.Keys >= 1 || e.Do != Batch, "must be given"),
		s.require(table+"patience", e.Patience == 0 || e.Do == Surge, `is for do = "surge"`),
		s.require(table+"light_share", e.LightShare == 0 || e.Do == Surge, `is for do = "surge"`),
		s.require(table+"gateway_share", e.GatewayShare == 0 || e.Do == Surge, `is for do = "surge"`),
		s.require(table+"gateway_share", e.LightShare+e.GatewayShare <= 1, "leaves no room for light_share"),
		s.require(table+"packets_per_second", e.PacketsPerSecond == 0 || e.Do == Throttle, `is for do = "throttle"`),
		s.require(table+"packets_per_second", e.PacketsPerSecond >= 0.01 || e.Do != Throttle, "must be given, and be at least 0.01"),
	)
}

func (s *Scenario) validatePhase(i int) error {
	p, table := s.Phases[i], fmt.Sprintf("phase.%d.", i)
	return cmp.Or(
		s.require(table+"name", p.Name != "" && !strings.Contains(p.Name, "."), "must be given, and have no dot in it"),
		s.require(table+"name", !slices.ContainsFunc(s.Phases[:i], func(other Phase) bool { return other.Name == p.Name }), "is taken"),
		s.require(table+"lasts", p.Lasts > 0 && p.Lasts <= s.Duration-p.At, "must be above 0, and end by the end of the run, at %v", s.Duration),
	)
}

func (s *Scenario) require(key string, holds bool, format string, args ...any) error {
	if holds {
		return nil
	}
	return s.Errorf(key, format, args...)
}

func (s *Scenario) oneOf(key, value string, choices ...string) error {
	return s.require(key, slices.Contains(choices, value), "is %q, but must be one of %s", value, strings.Join(choices, ", "))
}

// onlyFor refuses a key that this kind of attack would silently ignore.
func (s *Scenario) onlyFor(key, kind string, kinds ...string) error {
	return s.require(key, !s.given(key) || slices.Contains(kinds, kind), "is for %s attacks, not for %s", strings.Join(kinds, " and "), kind)
}
