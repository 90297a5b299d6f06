package storm

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// Weather is what happens in each ten seconds on a settled network of 100 peers.
type weather struct {
	lookups, timeOuts, followUps, joins int
	honest, attackers                   int64
	// timeOut is what the time-outs come with.
	timeOut history.Lookup
}

// calm is the calm rate of those peers with 40 lookups in each ten seconds.
const calm = 100*perPeerSecond*10 + 40*perLookup

// watch returns the first storm in ten minutes, or nil.
func watch(t *testing.T, text string, at func(time.Duration) weather) *history.Storm {
	t.Helper()
	s, err := scenario.Parse(scenario.Source{Text: "duration = '10m'\nnetwork.nodes = 100\n" + text})
	if err != nil {
		t.Fatal(err)
	}
	p := plan.New(s)
	w := NewWatch(p)
	for line := range p.Lines() {
		w.Note(line)
	}
	repeat := func(n int, line history.Line) {
		for range n {
			w.Note(line)
		}
	}
	for now := Every; now <= p.Until; now += Every {
		x := at(now)
		repeat(x.lookups-x.timeOuts, history.Line{Lookup: &history.Lookup{Call: history.Call{Outcome: history.OK}}})
		x.timeOut.Outcome = history.TimedOut
		repeat(x.timeOuts, history.Line{Lookup: &x.timeOut})
		repeat(x.followUps, history.Line{Lookup: &history.Lookup{Call: history.Call{Outcome: history.TimedOut}, FollowUp: true}})
		repeat(x.joins, history.Line{Change: &history.Change{Kind: history.Started}})
		for senders, n := range map[history.Senders]int64{history.Servers: x.honest, history.Attackers: x.attackers} {
			w.Note(history.Line{Traffic: &history.Traffic{Senders: senders, Sent: map[string]history.Cost{"table": {Packets: n}}}})
		}
		if storm := w.Judge(now-Every, now); storm != nil {
			return storm
		}
	}
	return nil
}

func TestWhatIsAStorm(t *testing.T) {
	const never = 0
	collapse := weather{lookups: 40, timeOuts: 21, honest: 4 * calm}
	ending := func(reason string, unconfirmed int) weather {
		w := collapse
		w.timeOut = history.Lookup{Reason: reason, Unconfirmed: make([]history.Record, unconfirmed)}
		return w
	}
	for name, c := range map[string]struct {
		scenario string
		weather
		// The weather is calm after until, if that is set.
		until, stops time.Duration
		flood        bool
	}{
		"heavy traffic while most calls fail":      {weather: collapse, stops: time.Minute},
		"follow-ups do not raise the calm rate":    {weather: weather{lookups: 40, timeOuts: 21, followUps: 400, honest: 4 * calm}, stops: time.Minute},
		"heavy traffic while calls succeed":        {weather: weather{lookups: 40, followUps: 400, honest: 20 * calm}},
		"a small side finds its records":           {weather: ending("network_split", 1)},
		"a small side finds none":                  {weather: ending("network_split", 0), stops: time.Minute},
		"records are unconfirmed for the load":     {weather: ending("overloaded", 1), stops: time.Minute},
		"calls fail quietly":                       {weather: weather{lookups: 40, timeOuts: 40, honest: 2 * calm}},
		"too few calls to tell":                    {weather: weather{lookups: 10, timeOuts: 10, honest: 4 * calm}},
		"a collapse that ends with its cause":      {scenario: "event = [{do = 'partition', lasts = '3m'}]", weather: collapse, until: 4 * time.Minute},
		"a collapse that outlasts its cause":       {scenario: "event = [{do = 'partition', lasts = '3m'}]", weather: collapse, stops: 5*time.Minute + Every},
		"a collapse after peers are gone for good": {scenario: "event = [{do = 'kill'}]", weather: collapse, stops: 2*time.Minute + Every},
		"a runaway with no calls at all":           {weather: weather{honest: 150 * calm}, stops: 2 * Every},
		"a runaway during an event":                {scenario: "event = [{do = 'partition'}]", weather: weather{honest: 150 * calm}, stops: 2 * Every},
		"every peer rebuilds its table":            {weather: weather{honest: 40 * calm}, until: time.Minute},
		"a surge":                                  {weather: weather{lookups: 40_000, honest: 40_000 * perLookup}},
		"a wave of joins":                          {weather: weather{joins: 100, honest: 300 * perJoin}, until: 30 * time.Second},
		"a flood that is answered and borne":       {weather: weather{lookups: 40, honest: 1001 * calm, attackers: 1000 * calm}},
		"a flood that makes calls fail":            {weather: weather{lookups: 40, timeOuts: 21, honest: 11 * calm, attackers: 10 * calm}, stops: time.Minute, flood: true},
		"the scenario allows more":                 {scenario: "storm = 5", weather: collapse},
		"the scenario allows anything":             {scenario: "storm = 0", weather: weather{honest: 1000 * calm}},
	} {
		storm := watch(t, c.scenario, func(now time.Duration) weather {
			if c.until != never && now > c.until {
				return weather{lookups: 40, honest: calm}
			}
			return c.weather
		})
		if storm == nil {
			storm = new(history.Storm)
		}
		if storm.At != c.stops || storm.Flood != c.flood {
			t.Errorf("%s: got %+v, want a stop at %v (0 is never), and flood %v", name, *storm, c.stops, c.flood)
		}
	}
}
