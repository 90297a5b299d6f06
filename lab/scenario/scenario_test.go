package scenario

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestShippedScenariosAreValid(t *testing.T) {
	paths, _ := filepath.Glob("../../scenarios/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios found")
	}
	for _, path := range paths {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

func TestDefaults(t *testing.T) {
	s, err := Parse(Source{Path: "dir/plain.toml", Text: "[[attack]]\nkind = 'sybil'\n[[event]]\ndo = 'kill'"})
	if err != nil {
		t.Fatal(err)
	}
	if s.Name != "plain" || s.Start != Settled || s.Network.RTTMedian != 120*time.Millisecond || s.Records.TTL != 24*time.Hour {
		t.Errorf("wrong defaults: %+v", s)
	}
	if s.Attacks[0].HonestUntil != -Forever || s.Events[0].Lasts != Forever || s.Events[0].Disk != SameDisk {
		t.Errorf("wrong defaults: %+v, %+v", s.Attacks, s.Events)
	}
}

func TestOverrides(t *testing.T) {
	s, err := Read("../../scenarios/promise-1k.toml", "network.nodes=77", "warmup=3s", "attack.0.behave=stall",
		"event.0.do=pause", "event.0.share=1", "expect.lookups.success=> 0.5")
	if err != nil {
		t.Fatal(err)
	}
	if s.Network.Nodes != 77 || s.Warmup != 3*time.Second || !slices.Equal(s.Attacks[0].Behave, []string{Stall}) ||
		s.Attacks[0].Share != 0.2 || s.Events[0].Share != 1 || s.Expect["lookups.success"] != "> 0.5" {
		t.Errorf("overrides were not applied: %+v", s)
	}
}

func TestScale(t *testing.T) {
	s, err := Read("../../scenarios/gauntlet.toml", "scale=0.1")
	if err != nil {
		t.Fatal(err)
	}
	if s.Network.Nodes != 5000 || s.Attacks[1].IDs != 1000 || s.Load.LookupsPerSecond != 100 || s.Events[2].LookupsPerSecond != 100 ||
		s.Records.PerNode != 30 || s.Expect["phases.promise.lookups.count"] != ">= 25000" || s.Expect["phases.promise.lookups.p99_ms"] != "<= 900" {
		t.Errorf("a tenth is %+v", s)
	}
}

func TestGauntletBeginsWithThePromise(t *testing.T) {
	promise, err := Read("../../scenarios/promise-50k.toml")
	gauntlet, otherErr := Read("../../scenarios/gauntlet.toml")
	if err != nil || otherErr != nil {
		t.Fatal(err, otherErr)
	}
	promise.Network.Unreachable = 0.333 // The real run is harder in that one way.
	terms := func(s *Scenario) []any {
		return []any{s.Seed, s.Warmup, s.Network, s.Churn, s.Records, s.Load, s.Attacks[0]}
	}
	if !reflect.DeepEqual(terms(gauntlet), terms(promise)) || gauntlet.Phases[0] != (Phase{Name: "promise", Lasts: promise.Duration}) {
		t.Errorf("got %+v and %+v, want %+v", terms(gauntlet), gauntlet.Phases[0], terms(promise))
	}
	for field, bound := range promise.Expect {
		if got := gauntlet.Expect["phases.promise."+field]; got != bound {
			t.Errorf("%s is bound by %q, want %q", field, got, bound)
		}
	}
}

func TestErrorsNameKeyAndLine(t *testing.T) {
	for _, c := range []struct{ text, set, want string }{
		{text: "\n[network]\nnodez = 5", want: "s.toml:3: network.nodez: unknown key"},
		{text: "[nettwork]\nnodes = 5", want: "s.toml:1: nettwork: unknown key"},
		{text: "[network]\nnodes = 'many'", want: "s.toml:2: network.nodes: must be a whole number"},
		{text: "network.loss = 1.5", want: "s.toml:1: network.loss: is a share"},
		{text: "network.loss = nan", want: "s.toml:1: network.loss: must be a number"},
		{text: "\nload = {zipf = -1}", want: "s.toml:2: load.zipf: must not be negative"},
		{text: "warmup = 10", want: "s.toml:1: warmup: must be a time"},
		{text: "[network]\nrtt_median = '1s'", want: "s.toml:1: network.rtt_p99: must be at least"},
		{text: "[[event]]\ndo = 'kill'\n[[event]]\ndo = 'flood'", want: `s.toml:4: event.1.do: is "flood"`},
		{text: "[[event]]\ndo = 'kill'\n[[event]]\nshare = 0.1", want: `s.toml:3: event.1.do: is ""`},
		{text: "[attack]\nkind = 'sybil'", want: "s.toml:1: attack: may be repeated"},
		{text: "[[attack]]\nkind = 'sybil'\nids = 4", want: "s.toml:3: attack.0.ids: is for eclipse"},
		{text: "[[attack]]\nkind = 'sybil'\nbehave = ['sulk']", want: `s.toml:3: attack.0.behave: is "sulk"`},
		{text: "[[attack]]\nkind = 'sybil'\nshare = 1", want: "s.toml:1: attack: the shares leave no honest peer"},
		{text: "[expect]\n'lookups.count' = 'about 5'", want: "s.toml:2: expect.lookups.count: must be one of"},
		{text: "duration = '1m'\nphase = [{name = 'a', at = '30s', lasts = '1m'}]", want: "s.toml:2: phase.0.lasts: must be above 0, and end by"},
		{text: "duration = '1m'\nphase = [{name = 'a', lasts = '1s'},\n{name = 'a'}]", want: "s.toml:3: phase.1.name: is taken"},
		{text: "[[attack]]\nkind = 'eclipse'\nwhen = 'after-publish'\narrives = '0s'", want: "s.toml:4: attack.0.arrives: takes the place of when"},
		{text: "[[event]]\ndo = 'kill'\nby_hand = true", want: "s.toml:3: event.0.by_hand: is for"},
		{text: "[[event]]\ndo = 'throttle'", want: "s.toml:1: event.0.packets_per_second: must be given"},
		{text: "[[event]]\ndo = 'kill'\npackets_per_second = 5", want: "s.toml:3: event.0.packets_per_second: is for"},
		{text: "[[attack]]\nkind = 'sybil'\nrtt = '0s'", want: "s.toml:3: attack.0.rtt: must be above 0"},
		{text: "name = 'a'\nseed = = 1", want: "s.toml:2: "},
		{set: "network.nodes=0", want: "--set network.nodes=0: network.nodes: must be from 1"},
		{set: "attack.share=0.1", want: "--set attack.share=0.1: say which attack"},
		{set: "seed", want: "--set seed: write it as key=value"},
	} {
		_, err := Parse(Source{Path: "s.toml", Text: c.text, Set: strings.Fields(c.set)})
		if err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%q %s: got %v, want %s", c.text, c.set, err, c.want)
		}
	}
}

func TestBounds(t *testing.T) {
	for text, want := range map[string][3]bool{
		"< 2": {true, false, false}, "<=2": {true, true, false}, "== 2": {false, true, false},
		">= 2": {false, true, true}, " > 2": {false, false, true},
	} {
		b, err := ParseBound(text)
		if got := [3]bool{b.Holds(1), b.Holds(2), b.Holds(3)}; err != nil || got != want {
			t.Errorf("%q: got %v, %v; want %v", text, got, err, want)
		}
	}
}
