package check

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/scenario"
)

func TestWhatIsARightAnswer(t *testing.T) {
	spam := slices.Repeat([]history.Record{by(history.Stranger, 1)}, 19)
	for name, c := range map[string]struct {
		plot func(*story)
		want string // The class of the one lookup, and why it failed if it did.
	}{
		"found":                  {func(s *story) { s.saved(10, seq(1)); s.finds(bob, 20, seq(1)) }, "lookups"},
		"just saved, and missed": {func(s *story) { s.saved(10, seq(1)); s.finds(bob, 10) }, "lookups, not found"},
		"still being saved":      {func(s *story) { s.saved(10, seq(1)); s.finds(bob, 9.5) }, "absent"},
		"never acknowledged":     {func(s *story) { s.notSaved(10, seq(1)); s.finds(bob, 100) }, "absent"},
		"withdrawn":              {func(s *story) { s.saved(10, seq(1)); s.saved(20, withdrawal(2)); s.finds(bob, 30) }, "absent"},
		"being withdrawn":        {func(s *story) { s.saved(10, seq(1)); s.saved(20, withdrawal(2)); s.finds(bob, 19) }, "absent"},
		"saved again":            {func(s *story) { s.saved(10, withdrawal(1)); s.saved(20, seq(2)); s.finds(bob, 30) }, "lookups, not found"},
		"expired":                {func(s *story) { s.saved(10, expiring(seq(1), 50)); s.finds(bob, 60) }, "absent"},
		"replaced, then expired": {func(s *story) { s.updated().Record.Expires = at(120); s.finds(bob, 130) }, "absent"},
		"renewed":                {func(s *story) { s.saved(10, expiring(seq(1), 50)).Renew = true; s.finds(bob, 60) }, "lookups, not found"},
		"no longer renewed": {func(s *story) {
			s.saved(10, expiring(seq(1), 50)).Renew = true
			s.change(history.Stopped, 55, alice)
			s.finds(bob, 60)
		}, "absent"},
		"within the skew of its expiry": {func(s *story) {
			s.run.ClockSkew = at(5)
			s.saved(10, expiring(seq(1), 50))
			s.finds(bob, 45)
		}, "absent"},
		"absent, but timed out":     {func(s *story) { s.finds(bob, 20).Outcome = history.TimedOut }, "absent, timed out"},
		"an error from a live peer": {func(s *story) { s.saved(10, seq(1)); s.finds(bob, 20).Outcome = history.Broken }, "lookups, broken"},
		"a young provider missed":   {func(s *story) { s.finds(bob, 69, s.providers(3)[:2]...) }, "lookups, incomplete"},
		"one left to the cursor":    {func(s *story) { s.finds(bob, 69, s.providers(3)[:2]...).Cursor = 1 }, "lookups"},
		"an old provider missed":    {func(s *story) { s.finds(bob, 70, s.providers(3)[:2]...) }, "lookups, incomplete"},
		"an old provider missed after an update": {func(s *story) {
			s.saved(95, by(3, 2))
			s.finds(bob, 100, s.providers(3)[:2]...)
		}, "lookups, incomplete"},
		"a full page":  {func(s *story) { s.finds(bob, 100, s.providers(30)[5:25]...) }, "lookups"},
		"a short page": {func(s *story) { s.finds(bob, 100, s.providers(30)[:19]...) }, "lookups, incomplete"},
		"a page padded with repeats": {func(s *story) {
			s.finds(bob, 100, slices.Repeat(s.providers(30)[:10], 2)...)
		}, "lookups, incomplete"},
		"a real provider among spam": {func(s *story) {
			s.target(history.BySpam, 0)
			s.finds(bob, 100, slices.Concat(spam, s.providers(1))...)
		}, "targets"},
		"one real provider of three among spam": {func(s *story) {
			s.target(history.BySpam, 0)
			s.finds(bob, 100, slices.Concat(spam, s.providers(3)[:1])...)
		}, "targets, buried"},
		"nothing but spam": {func(s *story) {
			s.target(history.BySpam, 0)
			s.providers(3)
			s.finds(bob, 100, spam...)
		}, "targets, buried"},
		"the only provider among attackers": {func(s *story) { s.finds(bob, 100, s.decoys(19, s.providers(1)...)...) }, "lookups"},
		"attackers in place of one provider": {func(s *story) {
			s.finds(bob, 100, s.decoys(18, s.providers(3)[:2]...)...)
		}, "lookups, buried"},
		"an attacker that no honest holder has on the page of a popular key": {func(s *story) {
			s.finds(bob, 100, s.decoys(1, s.providers(30)[:19]...)...)
		}, "lookups"},
		"two of them": {func(s *story) {
			s.finds(bob, 100, s.decoys(2, s.providers(30)[:18]...)...)
		}, "lookups, buried"},
		"two of them from a quarter of the home": {func(s *story) {
			page := s.decoys(2, s.providers(30)[:18]...)
			s.attackersAround(6)
			s.finds(bob, 100, page...)
		}, "lookups"},
		"three of them from a quarter of the home": {func(s *story) {
			page := s.decoys(3, s.providers(30)[:17]...)
			s.attackersAround(6)
			s.finds(bob, 100, page...)
		}, "lookups, buried"},
		"the seniors, and stored decoys in all other places": {func(s *story) {
			s.finds(bob, 200, s.planted(50, 10, s.queue(30)[:10]...)...)
		}, "lookups"},
		"a stored decoy in the last senior's place": {func(s *story) {
			s.finds(bob, 200, s.planted(50, 11, s.queue(30)[:9]...)...)
		}, "lookups, buried"},
		"a junior in the first senior's place": {func(s *story) { s.finds(bob, 200, s.queue(30)[1:21]...) }, "lookups, incomplete"},
		"a junior in the place of a senior who has withdrawn": {func(s *story) {
			all := s.queue(30)
			gone := by(1, 2)
			gone.Withdrawn = true
			s.saved(100, gone)
			s.finds(bob, 200, slices.Concat(all[1:10], all[11:22])...)
		}, "lookups, incomplete"},
		"a senior stands in for one that a clock could put after it": {func(s *story) {
			s.run.ClockSkew = at(1)
			all := s.queue(30)
			s.finds(bob, 200, s.planted(90, 10, append(all[:9:9], all[10])...)...)
		}, "lookups"},
		"nobody stands in for such a one": {func(s *story) {
			s.run.ClockSkew = at(1)
			s.finds(bob, 200, s.planted(90, 11, s.queue(30)[:9]...)...)
		}, "lookups, buried"},
		"attackers in place of a provider who came after them": {func(s *story) {
			page := s.planted(15, 19, s.providers(1)...)
			s.saved(20, seq(1))
			s.finds(bob, 100, page...)
		}, "lookups"},
		"attackers in place of a provider whose publish they overtook": {func(s *story) {
			s.run.ClockSkew = at(3)
			page := s.planted(19.1, 19, s.providers(1)...)
			s.saved(20, seq(1))
			s.finds(bob, 100, page...)
		}, "lookups, buried"},
		"attackers on the page of an absent key": {func(s *story) { s.finds(bob, 100, s.decoys(20)...) }, "absent"},
		"before the key is singled out":          {func(s *story) { s.target("kill-holders", 30); s.finds(bob, 20, s.providers(1)...) }, "lookups"},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			s.aboutMisses = true
			c.plot(s)
			r := s.breaksNothing()
			class, _, failed := strings.Cut(c.want, ", ")
			got := map[string]Lookups{"lookups": r.Lookups, "targets": r.Targets, "absent": r.Absent}[class]
			equal(t, class+".count", got.Count, 1)
			equal(t, "failed", got.Success == 0, failed)
			if failed {
				equal(t, "the failure", r.Failures[0].Kind, c.want)
			}
		})
	}
}

func TestFailuresAreInfinitelySlow(t *testing.T) {
	s := tell(t)
	s.saved(10, seq(1))
	for i := range 999 {
		l := s.finds(bob, 100, seq(1))
		l.End, l.First = l.Start+time.Duration(i+1)*time.Millisecond, l.Start+time.Millisecond
	}
	s.finds(carol, 100)
	s.aboutMisses = true
	r := s.breaksNothing().Lookups
	equal(t, "success", r.Success, 0.999)
	equal(t, "the waits", [4]Millis{r.P50, r.P99, r.P999, r.FirstP99}, [4]Millis{500, 990, 999, 1})

	s.finds(carol, 100)
	s.run.Expect = map[string]string{"lookups.p999_ms": "<= 5000", "lookups.p50_ms": "< 600", "lookups.speed": "> 0"}
	report := s.breaksNothing()
	text, err := json.Marshal(report)
	if err != nil || !strings.Contains(string(text), `"p999_ms":null`) {
		t.Errorf("an infinite wait is not null: %s, %v", text, err)
	}
	var back Report
	if err := json.Unmarshal(text, &back); err != nil || !math.IsInf(float64(back.Lookups.P999), 1) {
		t.Errorf("null came back as %v, %v", back.Lookups.P999, err)
	}
	e := report.Expectations
	equal(t, "held", [4]bool{e[0].Held, e[1].Held, e[2].Held, report.Passed}, [4]bool{true, false, false, false})
}

func TestSomeCallsAreCountedApart(t *testing.T) {
	s := tell(t)
	s.run.From = at(50)
	s.saved(10, seq(1))
	s.add(history.Line{Omitted: &history.Omitted{Publishes: 10, Saved: 9}})
	s.finds(bob, 20) // In the warm-up.
	s.keepsFinding(100, seq(1))
	s.change(history.Paused, 200.5, carol)
	s.finds(carol, 200).Outcome = history.Broken
	s.fault(history.FlashCrowd, 300, 400)
	s.finds(bob, 459, seq(1))
	s.finds(bob, 460, seq(1))
	r := s.breaksNothing()
	equal(t, "apart", r.Apart, Apart{Interrupted: 1, FollowUps: 6, EarlyPublishes: 11, EarlyUnsaved: 1})
	equal(t, "the counts", [3]int{r.Lookups.Count, r.Calm.Count, r.Publishes.Count}, [3]int{3, 2, 0})
	equal(t, "success", r.Lookups.Success, 1)
}

func TestFailedFirstPublishesAreWarnedOf(t *testing.T) {
	s := tell(t)
	s.run.From = at(50)
	s.saved(10, seq(1)).Key++
	s.finds(bob, 100).Key += 2
	equal(t, "warnings when all was saved", len(s.breaksNothing().Warnings), 0)

	s.notSaved(10, seq(1))
	s.add(history.Line{Omitted: &history.Omitted{Publishes: 10, Saved: 8}})
	s.finds(bob, 100)
	equal(t, "the warning", strings.Join(s.breaksNothing().Warnings, "\n"), "3 of the 12 publishes before the measured time failed. "+
		"Lookups for keys that were never saved count as absent and not as failures, and there were 1 of those.")
}

func TestAPopularKeyHidesNothing(t *testing.T) {
	s := tell(t)
	s.saved(10, seq(1))
	s.saved(10, seq(1)).Key++
	for range 99 {
		s.finds(bob, 20, seq(1))
	}
	s.finds(bob, 20).Key++
	r := s.breaks(Violations{Denied: 1}).Lookups
	equal(t, "success", [2]float64{r.Success, r.EvenSuccess}, [2]float64{0.99, 0.5})
}

func TestHonestFirst(t *testing.T) {
	s := tell(t)
	s.attackers(50)
	s.saved(10, seq(1))
	s.finds(bob, 20, seq(1), by(50, 1))
	s.finds(bob, 30, by(50, 1), seq(1))
	s.finds(bob, 40, by(history.Stranger, 1), seq(1))
	s.finds(bob, 50)
	r := s.breaks(Violations{Denied: 1}).Lookups
	equal(t, "success and honest first", [2]float64{r.Success, r.HonestFirst}, [2]float64{0.75, 0.25})
}

func TestTrafficIsSharedOut(t *testing.T) {
	s := tell(t)
	s.run.From, s.run.Until = at(100), at(200)
	s.change(history.Stopped, 0, peers(11, 91)...)
	s.change(history.Client, 0, peers(bob, 99)...) // That leaves ten servers, for 100 s.
	s.saved(10, by(1, 1))
	s.finds(bob, 110, by(1, 1)).Cost = history.Cost{Packets: 10, Bytes: 100}
	absent := s.finds(bob, 120)
	absent.Key, absent.Cost = theKey+1, history.Cost{Packets: 30, Bytes: 300}
	sends := func(who history.Senders, from float64, busiest int64, sent map[string]history.Cost) {
		s.add(history.Line{Traffic: &history.Traffic{
			From: at(from), Until: at(from + 100), Senders: who, Sent: sent, Busiest: busiest, NewAddresses: 50,
		}})
	}
	sends(history.Servers, 0, 9000, map[string]history.Cost{"lookup": {Packets: 1e6}, "table": {Bytes: 1e6}})
	sends(history.Servers, 100, 500, map[string]history.Cost{
		"lookup": {Packets: 40, Bytes: 400}, "table": {Bytes: 7000}, "repair": {Bytes: 2000},
	})
	sends(history.Clients, 100, 700, map[string]history.Cost{"lookup": {Packets: 30, Bytes: 300}, "table": {Bytes: 1e6}})
	sends(history.Attackers, 100, 9000, map[string]history.Cost{"lookup": {Packets: 10, Bytes: 100}})
	s.attackers(50)
	s.add(history.Line{Table: &history.Table{Peer: 1, At: at(200), Entries: []history.PeerID{2, 20, history.Stranger, 50}}})
	s.add(history.Line{Memory: &history.Memory{Peer: 1, PrivateBytes: 3 << 20}})

	r := s.breaksNothing()
	equal(t, "the cost of calls", [3]float64{r.Lookups.PacketsEach, r.Lookups.BytesEach, r.Absent.PacketsEach}, [3]float64{20, 200, 60})
	equal(t, "upkeep and repair", [2]float64{r.UpkeepBytesPerNodeS, r.RepairBytesPerNodeS}, [2]float64{9, 2})
	equal(t, "all that a server sends", r.BytesPerNodeS, 9.4)
	equal(t, "the busiest", r.BusiestNodePacketsS, 70)
	equal(t, "new addresses", math.Round(r.NewAddressesPerNodeMin), 3)
	equal(t, "the table", [2]float64{r.TableSybilShare, r.TableUnusableShare}, [2]float64{0.25, 0.5})
	equal(t, "memory", r.PrivateMiBPerNode, 3)
}

func TestMachinesAreMerged(t *testing.T) {
	s := tell(t)
	s.updated()
	s.run.Machines = 2
	first := write(t, s.run, append(s.lines, end)...)
	s.run.Machine = 1
	staleAnswer := history.Line{Lookup: s.finds(bob, 200, seq(1))}
	second, cutShort := write(t, s.run, staleAnswer, end), write(t, s.run, staleAnswer)
	byNobody := write(t, s.run, history.Line{Lookup: s.finds(500, 200)}, end)
	s.run.Seed++
	other := write(t, s.run, end)

	if r, err := Judge(second, first); err != nil || r.Violations.Stale != 1 {
		t.Errorf("an update on one machine and a stale answer on another: got %+v, %v", r, err)
	}
	for want, dirs := range map[string][]string{
		"machine 1 is missing": {first},
		"give each once":       {first, second, second},
		"cut short":            {first, cutShort},
		"different runs":       {first, other},
		"peer 500":             {first, byNobody},
		"no such file":         {t.TempDir()},
	} {
		if _, err := Judge(dirs...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestMisspeltExpectationIsFoundBeforeTheRun(t *testing.T) {
	s, err := scenario.Parse(scenario.Source{Path: "s.toml", Text: "[expect]\n'calm.p99_ms' = '< 1'\n'lookups.sucess' = '> 0'"})
	if err != nil {
		t.Fatal(err)
	}
	if err := Validate(s); err == nil || !strings.HasPrefix(err.Error(), "s.toml:3: expect.lookups.sucess") {
		t.Errorf("got %v, want the key and its line", err)
	}
}

func TestShippedScenariosExpectWhatReportsHave(t *testing.T) {
	paths, _ := filepath.Glob("../../scenarios/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios found")
	}
	for _, path := range paths {
		s, err := scenario.Read(path)
		if err == nil {
			err = Validate(s)
		}
		if err != nil {
			t.Error(err)
		}
	}
}

// BenchmarkJudge judges a history the size of the whole network's: 2 million peers and keys, and 4.8 million lookups.
func BenchmarkJudge(b *testing.B) {
	const size, lookups = 2_000_000, 4_800_000
	dir, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	w, err := history.Create(dir, history.Run{Until: at(120)})
	if err != nil {
		b.Fatal(err)
	}
	for id := range history.PeerID(size) {
		w.Write(history.Line{Peer: &history.Peer{ID: id, Position: random.Uint64(), Settled: true}})
		w.Write(history.Line{Publish: &history.Publish{
			Call:  history.Call{Peer: id, Key: history.KeyID(id), Start: -time.Hour, End: -time.Hour, Outcome: history.OK},
			Point: random.Uint64(), Record: by(id, 1), Signers: peers(id, id+7), Settled: true,
		}})
	}
	for range lookups {
		owner := history.PeerID(math.Pow(size, random.Float64()))
		c := call(history.PeerID(random.IntN(size)), 120*random.Float64(), history.OK)
		c.Key, c.Cost = history.KeyID(owner), history.Cost{Packets: random.Int64N(200), Bytes: random.Int64N(90000)}
		w.Write(history.Line{Lookup: &history.Lookup{Call: c, First: c.End, Records: []history.Record{by(owner, 1)}}})
	}
	w.Write(end)
	if err := w.Close(); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if r, err := Judge(dir); err != nil || r.Lookups.Success != 1 {
			b.Fatal(r, err)
		}
	}
}

func TestWrongAnswersAreCountedApartFromOtherFailures(t *testing.T) {
	s := tell(t)
	all := s.providers(3)
	s.finds(bob, 20)
	s.finds(bob, 100)
	s.finds(bob, 110, all[:2]...)
	// These fail without saying anything false: a time-out, and a page that leads on.
	s.finds(bob, 120).Outcome = history.TimedOut
	s.finds(bob, 130, all[:2]...).Cursor = 1
	if l := s.breaks(Violations{Denied: 3}).Lookups; l.FalseNotFound != 2 || l.ShortPages != 1 || l.NotFound != 2 || l.Incomplete != 2 {
		t.Errorf("got %+v", l)
	}
}
