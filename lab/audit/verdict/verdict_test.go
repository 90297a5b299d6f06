package verdict

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"

	h "github.com/lanternway/lanternway/lab/audit/history"
	"github.com/lanternway/lanternway/lab/audit/proof"
)

const s = time.Second

// In each story, nodes are numbered by their distance from the key. The owner has saved a first version at 100 s,
// with receipts from nodes 0 to 7. Stories come in pairs, on either side of a line.
const owner, reader, hidden = 30, 31, 32

func TestRules(t *testing.T) {
	for _, test := range []struct {
		name string
		want Rule
		tell func(*story)
	}{
		{"an honest answer", "", func(y *story) { y.find(110, y.first) }},
		{"a bad signature", Forged, func(y *story) {
			r := y.first
			r.Signed = slices.Clone(r.Signed)
			r.Signed[90]++
			y.find(110, r).More = true
		}},
		{"another key's record", Forged, func(y *story) { y.find(110, y.first).Key = strings.Repeat("cd", 32) }},
		{"shown otherwise than signed", Forged, func(y *story) { r := y.first; r.Seq++; y.find(110, r).More = true }},
		{"content nobody asked for", Forged, func(y *story) { y.find(110, y.sign(105, time.Hour, "/ip4/192.0.2.1/tcp/9")).More = true }},
		{"a bad signature held", Forged, func(y *story) { r := y.first; r.Signed = slices.Clone(r.Signed); r.Signed[90]++; y.held(20, r) }},
		{"a higher number said to be held", Forged, func(y *story) { r := y.first; r.Seq++; y.held(0, r) }},
		{"a withdrawal returned", Forged, func(y *story) { y.find(110, y.save(105, 0).Records[0]) }},

		{"just before expiry", "", func(y *story) { y.find(114, y.save(105, 10*s).Records[0]) }},
		{"just after expiry", Expired, func(y *story) { y.find(115, y.save(105, 10*s).Records[0]) }},
		{"expired by a fast clock", Expired, func(y *story) { y.Events[2*reader].Clock = 2 * s; y.find(114, y.save(105, 10*s).Records[0]) }},

		{"going back", Rollback, func(y *story) { y.find(110, y.save(105, time.Hour).Records[0]); y.find(120, y.first) }},
		{"going back after a restart", Rollback, func(y *story) { y.backAfter(h.Same, 0) }},
		{"going back on an empty disk", "", func(y *story) { y.backAfter(h.Empty, 0) }},
		{"going back on a disk from before", "", func(y *story) { y.backAfter(h.Old, 108) }},
		{"going back on a disk from after", Rollback, func(y *story) { y.backAfter(h.Old, 112) }},
		{"an owner going back", Rollback, func(y *story) { y.save(105, 0); y.find(110, y.first).Node = owner }},

		{"old within a minute", "", func(y *story) { y.save(105, time.Hour); y.find(164, y.first) }},
		{"old after a minute", Stale, func(y *story) { y.save(105, time.Hour); y.find(166, y.first) }},
		{"old after a withdrawal", Stale, func(y *story) { y.save(105, 0); y.find(166, y.first) }},
		{"old soon after a cut", "", func(y *story) { y.save(105, time.Hour); y.cut(110, 120, 3); y.find(179, y.first) }},
		{"old long after a cut", Stale, func(y *story) { y.save(105, time.Hour); y.cut(110, 120, 3); y.find(181, y.first) }},
		{"old with one signer left", Stale, func(y *story) { y.save(105, 0); y.leave(110, 7); y.find(166, y.first) }},
		{"old with no signer left", "", func(y *story) { y.save(105, 0); y.leave(110, 8); y.find(166, y.first) }},

		{"the 20th closest signs", "", func(y *story) { y.receipt(y.save(105, time.Hour), 19) }},
		{"the 21st closest signs", FalseSaved, func(y *story) { y.receipt(y.save(105, time.Hour), 20) }},
		{"the 21st, with one blocked", "", func(y *story) { y.Blocked = [][2]int{{9, owner}}; y.receipt(y.save(105, time.Hour), 20) }},
		{"the 21st, with one cut off", "", func(y *story) { y.cut(104, 106, 9); y.receipt(y.save(105, time.Hour), 20) }},
		{"one signs twice", FalseSaved, func(y *story) { y.receipt(y.save(105, time.Hour), 1) }},
		{"receipts for another record", FalseSaved, func(y *story) { y.save(105, time.Hour).Receipts = y.Calls[0].Receipts }},
		{"another lifetime than asked", FalseSaved, func(y *story) { y.save(105, time.Hour).TTL = 2 * time.Hour }},

		{"missed for 50 s", "", func(y *story) { y.miss(110, 160) }},
		{"missed for 60 s", Lost, func(y *story) { y.miss(110, 170) }},
		{"missed but once", "", func(y *story) { y.miss(110, 170); y.find(135, y.first) }},
		{"missed across a cut", "", func(y *story) { y.miss(110, 170); y.cut(133, 136, 3) }},
		{"missed with one signer left", Lost, func(y *story) { y.leave(105, 7); y.miss(110, 170) }},
		{"missed with no signer left", "", func(y *story) { y.leave(105, 8); y.miss(110, 170) }},
		{"missed after a failed withdrawal", "", func(y *story) { y.call(105, owner, h.Withdraw).Status = 503; y.miss(110, 170) }},

		{"unconfirmed for 60 s", Lost, func(y *story) { y.doubt(110, 170, 12) }},
		{"unconfirmed where most were away", "", func(y *story) { y.doubt(110, 170, 13) }},
		{"old and unconfirmed", "", func(y *story) { y.save(105, time.Hour); y.doubt(170, 170, 0) }},
		{"unconfirmed and going back", Rollback, func(y *story) { y.find(110, y.save(105, time.Hour).Records[0]); y.doubt(120, 120, 0) }},
		{"unconfirmed in an answer", Interface, func(y *story) { r := y.first; r.Unconfirmed = true; y.find(110, y.first, r) }},

		{"not found within a minute", Denied, func(y *story) { y.find(159) }},
		{"not found after a minute", Denied, func(y *story) { y.find(162) }},
		{"not found in a cut", Denied, func(y *story) { y.cut(150, 170, reader); y.find(162) }},
		{"saved beyond a cut", Denied, func(y *story) { y.cut(90, 170, owner); y.find(162) }},
		{"saved beyond a cut, on its larger side", Denied, func(y *story) { y.cut(90, 170, reader); y.find(162) }},
		{"saved beyond a cut that is over", Denied, func(y *story) { y.cut(90, 161, reader); y.find(162) }},
		{"not found with one signer left", Denied, func(y *story) { y.leave(105, 7); y.find(162) }},
		{"not found with no signer left", "", func(y *story) { y.leave(105, 8); y.find(162) }},
		{"not found before a signer is back", Denied, func(y *story) { y.leave(105, 8); y.find(162); y.start(170, 0, h.Same) }},

		{"renewed", "", func(y *story) { y.find(120, y.sign(115, time.Hour, y.first.Addresses[0])) }},
		{"renewed though withdrawn", Revived, func(y *story) { y.save(105, 0); y.find(120, y.sign(115, time.Hour, y.first.Addresses[0])) }},

		{"a signer restarts with it", "", func(y *story) { y.restart(110, 0, h.Same); y.held(0, y.first) }},
		{"a signer restarts without it", Forgot, func(y *story) { y.restart(110, 0, h.Same); y.held(0) }},
		{"not on any page", Forgot, func(y *story) { c := y.held(0); c.Pages, c.Total = 2, 1001 }},
		{"on two pages", "", func(y *story) { y.held(0, y.save(105, time.Hour).Records[0], y.first).Pages = 2 }},
		{"shortened between pages", "", func(y *story) { y.save(112, 30*s); y.paged(time.Minute) }},
		{"shortened, but still ahead of the cursor", Forgot, func(y *story) { y.save(112, 30*s); y.paged(10 * s) }},
		{"saved just ahead of the cursor, with skew", Forgot, func(y *story) { y.skew(); y.save(112, 30*s); y.paged(29 * s) }},
		{"saved at the cursor, with skew", "", func(y *story) { y.skew(); y.save(112, 30*s); y.paged(30 * s) }},
		{"lengthened by less than the skew", Forgot, func(y *story) { y.skew(); y.save(112, time.Hour-10*s); y.paged(time.Hour - 13*s) }},
		{"unsaved, within the skew of the cursor", "", func(y *story) { y.skew(); y.save(112, 30*s).Status = 503; y.paged(26 * s) }},
		{"unsaved, beyond the skew of the cursor", Forgot, func(y *story) { y.skew(); y.save(112, 30*s).Status = 503; y.paged(25 * s) }},
		{"shortened, when the cursor had passed it", Forgot, func(y *story) { y.save(112, 30*s); y.paged(2 * time.Hour) }},
		{"shortened, with one page", Forgot, func(y *story) { y.save(112, 30*s); y.held(0) }},
		{"lengthened between pages", Forgot, func(y *story) { y.save(112, time.Hour); y.paged(time.Minute) }},
		{"an empty disk has caught up", "", func(y *story) { y.restart(110, 0, h.Empty); y.held(0, y.first) }},
		{"an empty disk has not", Behind, func(y *story) { y.returns(0) }},
		{"an old disk has not", Behind, func(y *story) {
			y.event(102, h.Copy, 0)
			y.save(105, time.Hour)
			y.restart(110, 0, h.Old)
			y.held(0, y.first)
		}},
		{"one of its copies has not", Behind, func(y *story) {
			second := y.save(105, time.Hour).Records[0]
			y.restart(110, 0, h.Empty)
			y.held(0, y.first, second)
		}},
		{"two updates take it past the cursor and back", "", func(y *story) {
			y.save(112, 3*time.Hour)
			y.save(113, time.Hour)
			y.paged(2 * time.Hour)
			y.Calls[len(y.Calls)-1].End = 114 * s
		}},
		{"one update takes it past the cursor", Forgot, func(y *story) { y.save(112, 3*time.Hour); y.paged(2 * time.Hour) }},
		{"a full store lacks the hoarder's", "", func(y *story) { y.hoards(990) }},
		{"a store with room lacks the hoarder's", Behind, func(y *story) { y.hoards(989) }},
		{"a full store lacks another's", Behind, func(y *story) { y.hoards(1000); y.Calls[0].Draw = "" }},
		{"the 9th closest has not", Behind, func(y *story) { y.returns(8) }},
		{"the 20th closest has not", Behind, func(y *story) { y.returns(19) }},
		{"the 20th closest is a minute late", Behind, func(y *story) { y.returns(19); y.later(171, 19, y.first) }},
		{"the 21st closest has not", "", func(y *story) { y.returns(20) }},
		{"the closest has not, as others leave", Behind, func(y *story) { y.leave(111, 7); y.returns(8); y.later(171, 8, y.first) }},
		{"the 20th since 3 s has not", Behind, func(y *story) { y.leave(109, 1); y.returns(20); y.later(171, 20, y.first) }},
		{"the 20th since 2 s has it in a minute", "", func(y *story) { y.leave(110, 1); y.returns(20); y.later(171, 20, y.first) }},
		{"the 2nd since 1 s has it in a minute", "", func(y *story) { y.exodus(); y.later(171, 25, y.first) }},
		{"it lacks it after a minute", Behind, func(y *story) { y.exodus(); y.later(171, 25) }},
		{"it has it only after 61 s", Behind, func(y *story) { y.exodus(); y.later(173, 25, y.first) }},
		{"it is never asked again", Behind, func(y *story) { y.exodus() }},
		{"it lacks it after a short cut", Behind, func(y *story) { y.exodus(); y.cut(120, 130, 25); y.later(171, 25) }},
		{"it lacks it after a short cut halfway", Behind, func(y *story) { y.exodus(); y.cut(140, 144, 25); y.later(171, 25) }},
		{"it lacks it after a short pause", Behind, func(y *story) {
			y.exodus()
			y.event(120, h.Pause, 25)
			y.event(128, h.Resume, 25)
			y.later(171, 25)
		}},
		{"it lacks it after a long cut", "", func(y *story) { y.exodus(); y.cut(120, 165, 25); y.later(171, 25) }},
		{"it lacks what was withdrawn since", "", func(y *story) { y.exodus(); y.call(120, owner, h.Withdraw).Status = 503; y.later(171, 25) }},
		{"it is killed within the minute", "", func(y *story) { y.exodus(); y.event(150, h.Kill, 25) }},

		{"signing as it begins to serve", "", func(y *story) { y.catchesUp(0, 116); y.save(115, time.Hour) }},
		{"signing while catching up", Unready, func(y *story) { y.catchesUp(0, 118); y.save(115, time.Hour) }},
		{"a withdrawal forgotten too soon", ShortKeep, func(y *story) { y.keep = time.Time{}; y.save(105, 0) }},
		{"the same, from an empty disk", "", func(y *story) { y.keep = time.Time{}; y.restart(102, owner, h.Empty); y.save(105, 0) }},

		{"a lookup of 12 s", Overdue, func(y *story) { y.find(110, y.first).End = 122 * s }},
		{"a paused lookup of 12 s", "", func(y *story) { y.find(110).End = 122 * s; y.event(111, h.Pause, reader) }},
		{"stuck catching up", NotServing, func(y *story) { y.event(110, h.Role, 9).Name = "catching-up"; y.find(175, y.first) }},
		{"serving behind a NAT", FalseServing, func(y *story) { y.event(110, h.Role, hidden).Name = "serving" }},
		{"a crash", Crashed, func(y *story) { y.event(110, h.Crash, 9) }},
		{"a long datagram", Interface, func(y *story) { y.event(110, h.Oversize, 9) }},
		{"a 500", Interface, func(y *story) { y.find(110).Status = 500 }},
		{"an owner twice", Interface, func(y *story) { y.find(110, y.first, y.first) }},
		{"bad input taken", Interface, func(y *story) { y.call(110, reader, h.Misuse) }},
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

func TestAMinuteOfNotFoundIsLostAsWellAsDenied(t *testing.T) {
	report := judged(func(y *story) {
		for at := 110; at <= 170; at += 10 {
			y.find(at)
		}
	})
	if len(report.breaches[Lost]) == 0 || len(report.breaches[Denied]) == 0 {
		t.Error(report.Evidence())
	}
}

func TestSuccess(t *testing.T) {
	type ask func(y *story, at int, fail bool)
	find := func(draw string, node int, spoil func(*h.Call)) ask {
		return func(y *story, at int, fail bool) {
			c := y.find(at, y.first)
			if c.Draw, c.Node = draw, node; fail {
				spoil(c)
			}
		}
	}
	miss := func(c *h.Call) { c.Status, c.Records = 404, nil }
	for class, ask := range map[string]ask{
		"skewed":   find("skewed", reader, miss),
		"even":     find("even", reader, func(c *h.Call) { c.End += 5 * s }),
		"flash":    find("flash", reader, func(c *h.Call) { c.Due -= 5 * s }),
		"newcomer": find("newcomer", reader, func(c *h.Call) { c.Status, c.Records = 504, nil }),
		"nat":      find("even", hidden, miss),
		"paged":    find("paged", reader, miss),
		"publish": func(y *story, at int, fail bool) {
			if c := y.save(at, time.Hour); fail {
				c.Status, c.Records = 503, nil
			}
		},
		"peer": func(y *story, at int, fail bool) {
			y.key = proof.AddressKey(y.Nodes[owner].Peer)
			c := y.find(at, y.sign(at, time.Hour, map[bool]string{false: "/ip4/192.0.2.1/udp/7500", true: "/ip4/192.0.2.1/udp/1"}[fail]))
			c.Op, c.Key, c.Draw = h.Locate, y.Nodes[owner].Peer, "peer"
		},
	} {
		for failures := 1; failures <= 2; failures++ {
			report := judged(func(y *story) {
				for i := range 100 {
					ask(y, 200+i, i < failures)
				}
			})
			if broken := slices.Contains(report.Broken(), class); broken != (failures == 2) {
				t.Errorf("%s with %d failures in 100: broken is %t", class, failures, broken)
			}
		}
	}
}

func TestWhatWasNeverTriedHasNotPassed(t *testing.T) {
	if broken := judged(func(*story) {}).Broken(); !slices.Contains(broken, "stale") || !slices.Contains(broken, "even") {
		t.Errorf("only %v are broken", broken)
	}
}

type story struct {
	h.History
	secrets []ed25519.PrivateKey
	key     string
	first   h.Record
	keep    time.Time // When all that has been signed will have expired.
}

var hash = strings.Repeat("ab", 32)

func judged(tell func(*story)) *Report {
	y := &story{key: proof.ContentKey(hash)}
	y.Start, y.Network = time.UnixMilli(1e12), proof.Network{Salt: make([]byte, 32), MemoryKiB: 8, MaxLifetime: 48 * time.Hour}
	for n := range hidden + 1 {
		y.secrets = append(y.secrets, ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(n)}, 32)))
	}
	distance := func(secret ed25519.PrivateKey) uint64 {
		position, _ := y.Network.Position(hex.EncodeToString(secret[32:]))
		return position ^ y.Network.Point(y.key)
	}
	slices.SortFunc(y.secrets, func(a, b ed25519.PrivateKey) int { return cmp.Compare(distance(a), distance(b)) })
	for n, secret := range y.secrets {
		y.Nodes = append(y.Nodes, h.Node{Peer: hex.EncodeToString(secret[32:]), NAT: n == hidden})
		y.start(0, n, h.Empty)
	}
	y.first = y.save(100, time.Hour).Records[0]
	tell(y)
	slices.SortStableFunc(y.Events, func(a, b h.Event) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(y.Calls, func(a, b *h.Call) int { return cmp.Compare(a.Start, b.Start) })
	return Judge(&y.History)
}

func (y *story) event(at int, kind h.Kind, nodes ...int) *h.Event {
	y.Events = append(y.Events, h.Event{At: time.Duration(at) * s, Kind: kind, Nodes: nodes, Port: 7500})
	return &y.Events[len(y.Events)-1]
}

func (y *story) start(at, n int, disk h.Disk) {
	y.event(at, h.Start, n).Disk = disk
	y.event(at, h.Role, n).Name = map[bool]string{false: "serving", true: "client"}[n == hidden]
}

func (y *story) restart(at, n int, disk h.Disk) { y.event(at, h.Kill, n); y.start(at+1, n, disk) }
func (y *story) cut(from, to, n int)            { y.event(from, h.Cut, n); y.event(to, h.Mend) }
func (y *story) leave(at, signers int) {
	y.event(at, h.Leave, []int{0, 1, 2, 3, 4, 5, 6, 7}[:signers]...)
}

func (y *story) call(at, n int, op h.Op, records ...h.Record) *h.Call {
	start := time.Duration(at) * s
	c := &h.Call{ID: len(y.Calls), Node: n, Op: op, Key: hash, Limit: 20, Due: start, Start: start, End: start + s/10, Status: 200}
	for _, r := range records {
		r.At = c.End
		c.Records = append(c.Records, r)
	}
	y.Calls = append(y.Calls, c)
	return c
}

func (y *story) find(at int, records ...h.Record) *h.Call {
	c := y.call(at, reader, h.Find, records...)
	if len(records) == 0 {
		c.Status = 404
	}
	return c
}

func (y *story) miss(from, to int) {
	for at := from; at <= to; at += 10 {
		y.find(at).Status = 504
	}
}

// held is node n's list as it begins to serve.
func (y *story) held(n int, records ...h.Record) *h.Call {
	c := y.call(112, n, h.Held, records...)
	c.Draw, c.Pages = "serving", 1
	return c
}

// paged is node 0's list in two pages, without the record. The first ends at another key's, which has the given life.
func (y *story) paged(life time.Duration) {
	key := y.key
	y.key = proof.ContentKey(strings.Repeat("cd", 32))
	y.held(0, y.sign(112, life, "/ip4/192.0.2.1/tcp/1")).Pages = 2
	y.key = key
}

// skew sets two clocks 4 s apart.
func (y *story) skew() { y.Events[2*reader].Clock, y.Events[2*hidden].Clock = 2*s, -2*s }

func (y *story) later(at, n int, records ...h.Record) {
	y.call(at, n, h.Held, records...).Draw = "later"
}

// returns has node n serve on an empty disk, with nothing on it.
func (y *story) returns(n int) { y.restart(110, n, h.Empty); y.held(n) }

// hoards makes the owner the hoarder. Node 9 holds 1,000 records of the hoard, and node 8 returns with so many.
func (y *story) hoards(held int) {
	refused := y.call(102, hidden, h.Provide)
	y.Calls[0].Draw, refused.Draw, refused.Status = "hoarder", "hoarder", 503
	y.restart(120, 8, h.Empty)
	for n, total := range map[int]int{8: held, 9: 1000} {
		c := y.call(122, n, h.Held)
		c.Draw, c.Pages, c.Total, c.Omitted = "serving", 1, total, total
	}
}

// catchesUp restarts node n, which serves only from the given time.
func (y *story) catchesUp(n, until int) {
	y.restart(110, n, h.Same)
	y.Events[len(y.Events)-1].Name = "catching-up"
	y.event(until, h.Role, n).Name = "serving"
}

// exodus makes node 25 the second closest, a second before it serves with nothing. One signer stays.
func (y *story) exodus() {
	for n := 1; n < 25; n++ {
		y.event(111, h.Leave, n)
	}
	y.returns(25)
}

// backAfter has the reader see a second version, restart, and return the first.
func (y *story) backAfter(disk h.Disk, copied int) {
	y.find(110, y.save(105, time.Hour).Records[0])
	y.event(copied, h.Copy, reader)
	y.restart(115, reader, disk)
	y.find(120, y.first)
}

// save publishes a version, which is a withdrawal if it has no lifetime.
func (y *story) save(at int, ttl time.Duration) *h.Call {
	op, address := h.Provide, fmt.Sprint("/ip4/192.0.2.1/tcp/", at)
	if ttl == 0 {
		op, address = h.Withdraw, ""
	}
	c := y.call(at, owner, op, y.sign(at, ttl, address))
	c.Address, c.TTL = address, ttl
	for n := range quorum {
		c.Receipts = append(c.Receipts, h.Receipt{})
		y.receipt(c, n)
	}
	return c
}

// receipt has node n give a call's last receipt.
func (y *story) receipt(c *h.Call, n int) {
	signature := ed25519.Sign(y.secrets[n], y.Network.Message("receipt", c.Records[0].Signed))
	c.Receipts[len(c.Receipts)-1] = h.Receipt{Peer: y.Nodes[n].Peer, Signature: signature}
}

func (y *story) sign(at int, ttl time.Duration, address string) h.Record {
	now := y.Start.Add(time.Duration(at) * s)
	r := h.Record{Owner: y.Nodes[owner].Peer, Seq: now.UnixMilli(), Expires: now.Add(ttl)}
	body, _ := hex.DecodeString(y.key + r.Owner)
	if r.Expires.After(y.keep) {
		y.keep = r.Expires
	}
	for _, date := range []int64{r.Seq, r.Expires.UnixMilli(), y.keep.UnixMilli()} {
		body = append(body, binary.BigEndian.AppendUint64(nil, uint64(date))[2:]...)
	}
	date := func(ms int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(ms))[2:] }
	const withdrawn, hasClaims, usersOfferForOnce = 1, 2, 0x12
	if address == "" {
		body = slices.Concat(body, []byte{hasClaims | withdrawn, 0, 0, 0}, date(r.Seq), []byte{0}, date(r.Seq))
	} else {
		packed := multiaddr.StringCast(address).Bytes()
		body = slices.Concat(body, []byte{hasClaims, 0, 0, 0}, date(r.Seq), []byte{usersOfferForOnce}, date(r.Seq),
			date(r.Expires.UnixMilli()), []byte{1, byte(len(packed)), 0}, packed)
		r.Addresses = []string{address}
	}
	r.Signed = append(body, ed25519.Sign(y.secrets[owner], y.Network.Message("record", body))...)
	return r
}

// doubt has so many of the closest nodes restart, and then shows the first version as unconfirmed every 10 s.
func (y *story) doubt(from, to, away int) {
	for n := range away {
		y.restart(105, n+1, h.Same)
	}
	r := y.first
	r.Unconfirmed = true
	for at := from; at <= to; at += 10 {
		y.find(at, r).Status = 504
	}
}
