package verdict

import (
	"slices"
	"testing"
	"time"

	h "github.com/lanternway/lanternway/lab/audit/history"
)

func TestRulesOfRushAndFounding(t *testing.T) {
	for _, test := range []struct {
		name string
		want Rule
		tell func(*story)
	}{
		{"a hot key 29 s behind", "", func(y *story) { y.save(105, 0); y.find(135, y.first).Draw = "hot" }},
		{"a hot key 31 s behind", OldCache, func(y *story) { y.save(105, 0); y.find(136, y.first).Draw = "hot" }},

		{"overload, and a time-out", "", func(y *story) { y.burden(h.Throttle, 9); y.find(175).Status = 504 }},
		{"overload, and a part after 9 s", Hasty, func(y *story) { y.part(9 * s) }},
		{"overload, and a part after 10 s", "", func(y *story) { y.part(10 * s) }},
		{"overload, and an old version", Stale, func(y *story) { y.burden(h.Squeeze, reader); y.save(105, 0); y.find(175, y.first) }},
		{"overload, and the 21st signs", FalseSaved, func(y *story) { y.burden(h.Squeeze, 9); y.receipt(y.save(175, time.Hour), 20) }},
		{"a lookup that outlasts a squeeze by 10 s", "", func(y *story) { y.burden(h.Squeeze, reader); y.find(171, y.first).End = 200 * s }},
		{"a lookup that outlasts a squeeze by 12 s", Overdue, func(y *story) { y.burden(h.Squeeze, reader); y.find(171, y.first).End = 202 * s }},
		{"a starved lookup of 16 s", "", func(y *story) { y.starved(16 * s) }},
		{"a starved lookup of 18 s", Overdue, func(y *story) { y.starved(18 * s) }},
		{"old just after a sleep", Stale, func(y *story) {
			y.event(102, h.Sleep, reader)
			y.save(105, 0)
			y.start(170, reader, h.Same)
			y.find(171, y.first)
		}},

		{"online 65 s after it left", "", func(y *story) { y.event(110, h.Leave, owner); y.seen(175, "true") }},
		{"online 66 s after it left", FalseOnline, func(y *story) { y.event(110, h.Leave, owner); y.seen(176, "true") }},
		{"offline while it runs", FalseOffline, func(y *story) { y.seen(170, "false") }},
		{"offline soon after a cut", "", func(y *story) { y.cut(110, 120, owner); y.seen(170, "false") }},
		{"nothing said of it", Interface, func(y *story) { y.seen(170, "") }},

		{"findable, and found", "", func(y *story) { y.find(110, y.findable(105)) }},
		{"findable, and not found", Unfindable, func(y *story) { y.save(102, 0); y.findable(105); y.find(110) }},
		{"findable, and the one before is found", Unfindable, func(y *story) { y.findable(105); y.find(110, y.first) }},
		{"left to its node 55 s ago", "", func(y *story) { y.entrust(105); y.find(160, y.first) }},
		{"left to its node 65 s ago", Unfindable, func(y *story) { y.entrust(105); y.find(170, y.first) }},
		{"findable, and saved since", "", func(y *story) { y.own(y.findable(105), true) }},
		{"findable, and not saved since", LeftUnsaved, func(y *story) { y.own(y.findable(105), false) }},
		{"called saved with 7 holders", FalseSaved, func(y *story) { y.few("few-peers"); y.own(y.first, true) }},
		{"7 holders, and it says so", "", func(y *story) { y.few("few-peers"); y.own(y.first, false) }},
		{"7 holders, and it does not", Unsaid, func(y *story) { y.few("serving"); y.own(y.first, false) }},

		{"starved, and it says so", "", func(y *story) { y.burden(h.Starve, 9); y.event(180, h.Says, 9).Name = "serving overloaded" }},
		{"starved, and it does not", Unsaid, func(y *story) { y.burden(h.Starve, 9); y.event(180, h.Says, 9).Name = "serving" }},
		{"a full disk, and it does not", Unsaid, func(y *story) { y.burden(h.Fill, owner); y.save(175, time.Hour) }},

		{"drawn now and then", "", func(y *story) { y.lottery(2) }},
		{"hardly ever drawn", Unfair, func(y *story) { y.lottery(50) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			report := judged(test.tell)
			for _, rule := range rules {
				if broken := len(report.breaches[rule]) > 0; broken != (rule == test.want) {
					t.Errorf("%s broken: %t\n%s", rule, broken, report.Evidence())
				}
			}
		})
	}
}

func TestNotFoundUnderOverloadIsHastyAndDenied(t *testing.T) {
	report := judged(func(y *story) { y.burden(h.Throttle, 9); y.find(175) })
	for _, rule := range rules {
		if broken := len(report.breaches[rule]) > 0; broken != (rule == Hasty || rule == Denied) {
			t.Errorf("%s broken: %t\n%s", rule, broken, report.Evidence())
		}
	}
}

func TestFailuresOfRushAndFounding(t *testing.T) {
	for class, tell := range map[string]func(*story){
		"hot":      func(y *story) { y.burden(h.Throttle, 9); y.find(251).Draw = "hot" },
		"presence": func(y *story) { y.seen(170, "null") },
		"online":   func(y *story) { y.seen(170, "null") },
		"senior":   func(y *story) { y.find(170, y.rivals(110, 20)...) },
		"few":      func(y *story) { y.few("few-peers") },
		"beside a hoard": func(y *story) {
			refused := y.call(110, hidden, h.Provide)
			refused.Draw, refused.Status = "hoarder", 503
			y.call(120, reader, h.Provide).Status = 503
		},
	} {
		if len(judged(tell).failures[class]) != 1 {
			t.Errorf("%s has not failed once", class)
		}
	}
}

// burden lasts from 170 to 190 s.
func (y *story) burden(kind h.Kind, n int) { y.event(170, kind, n); y.event(190, h.Relieve) }

// part is an answer under overload that has a cursor, and not yet the owner.
func (y *story) part(took time.Duration) {
	y.burden(h.Throttle, 9)
	c := y.find(175, y.rivals(110, 1)...)
	c.More, c.End = true, c.Start+took
}

func (y *story) starved(took time.Duration) {
	y.burden(h.Starve, reader)
	y.event(171, h.Says, reader).Name = "overloaded"
	y.find(171, y.first).End = 171*s + took
}

func (y *story) seen(at int, online string) {
	c := y.find(at, y.first)
	c.Draw, c.Online, c.Records[0].Online = "online", true, []byte(online)
}

func (y *story) findable(at int) h.Record {
	c := y.save(at, time.Hour)
	r := c.Records[0]
	c.Status, c.Findable, c.Renew, c.Records, c.Receipts = 503, true, true, nil, nil
	return r
}

func (y *story) entrust(at int) {
	c := y.save(at, time.Hour)
	c.Status, c.Batch, c.Records, c.Receipts = 202, true, nil, nil
}

func (y *story) own(r h.Record, saved bool) {
	y.call(170, owner, h.Own).Publications = []h.Publication{{Addresses: r.Addresses, Saved: saved}}
}

// few has only the owner and six other open nodes ever start.
func (y *story) few(ownerSays string) {
	y.Events = slices.DeleteFunc(y.Events, func(e h.Event) bool { return e.Nodes[0] >= 6 && e.Nodes[0] != owner })
	y.event(1, h.Says, owner).Name = ownerSays
}

// rivals has the first nodes publish under the key too.
func (y *story) rivals(at, count int) (records []h.Record) {
	for n := range count {
		y.secrets[owner], y.secrets[n], y.Nodes[owner], y.Nodes[n] = y.secrets[n], y.secrets[owner], y.Nodes[n], y.Nodes[owner]
		r := y.sign(at, time.Hour, "/ip4/192.0.2.1/tcp/1")
		y.secrets[owner], y.secrets[n], y.Nodes[owner], y.Nodes[n] = y.secrets[n], y.secrets[owner], y.Nodes[n], y.Nodes[owner]
		c := y.call(at, n, h.Provide)
		c.Address, c.TTL, c.Status = r.Addresses[0], time.Hour, 503
		records = append(records, r)
	}
	return records
}

// lottery has the owner come after 20 others, and be on one first page in so many.
func (y *story) lottery(every int) {
	page := y.rivals(90, 20)
	for i := range 100 {
		c := y.find(200+i, page...)
		if c.Draw = "skewed"; i%every == 0 {
			c.Records[19] = y.first
			c.Records[19].At = c.End
		}
	}
}
