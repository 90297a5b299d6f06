package scenario

import (
	"path/filepath"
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
