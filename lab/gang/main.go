// Command gang runs the lab's attackers beside the real nodes that a script of lab/scripts has started.
// Its argument is their network file. It reads one JSON command a line, and answers each with a line.
// The liars listen in 198.19.0.0/16, which exists only in the script's network namespace.
package main

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/attack"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// A command has one of the two fields.
type command struct {
	// Mint makes N more liars, whose positions share Bits with that of Key, a SHA-256 in hex.
	Mint *struct {
		N, Bits int
		Key     string
	}
	// Play has the first N liars be members beside the honest Peers, and Behave so.
	Play *struct {
		N             int
		Peers, Behave []string
	}
}

type liar struct {
	Peer     string     `json:"peer"`
	Position uint64     `json:"position"`
	IP       netip.Addr `json:"ip"`
}

// outline gives a plan with one attack. Its peers are replaced by the real ones.
const outline = `duration = "10s"
[network]
nodes = 100
rtt_median = "60ms"
rtt_p99 = "61ms"
[[attack]]
kind = "sybil"
share = 0.2
behave = ["withhold"]
`

type stage struct {
	mu      sync.RWMutex // Attackers are driven under the read lock.
	network files.Network
	plan    *plan.Plan
	gang    *attack.Gang
	secrets []identity.Secret
	liars   []wire.Contact
	// everyone is indexed as the plan's peers are: the liars, and then the honest members.
	everyone []wire.Contact
	started  int
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: gang NETWORK_FILE")
	}
	sc := must(scenario.Parse(scenario.Source{Path: "gang.toml", Text: outline}))
	sc.Start = scenario.Grown
	s := &stage{network: must(files.ReadNetwork(os.Args[1])), plan: plan.New(sc)}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var c command
		err := in.Decode(&c)
		if errors.Is(err, io.EOF) {
			return
		}
		if err == nil {
			err = out.Encode(s.do(c))
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}

// do returns the liars that the command has made.
func (s *stage) do(c command) []liar {
	s.mu.Lock()
	defer s.mu.Unlock()
	made := []liar{}
	if c.Mint != nil {
		for range c.Mint.N {
			made = append(made, s.mint(c.Mint.Key, c.Mint.Bits))
		}
	}
	if c.Play != nil {
		s.play(c.Play.N, c.Play.Behave, s.contacts(c.Play.Peers))
	}
	return made
}

func (s *stage) mint(near string, bits int) liar {
	key := record.ProvidersOf(append([]byte{0x12, 32}, must(hex.DecodeString(near))...))
	point := key.Point(s.network.ID(), 0)
	for {
		var secret identity.Secret
		rand.Read(secret[:])
		id, ok := s.network.Puzzle.Try(secret.Key())
		if !ok || uint64(id.Position^point)>>(64-bits) != 0 {
			continue
		}
		i := len(s.liars)
		ip := netip.AddrFrom4([4]byte{198, 19, byte(i % 250), byte(1 + i/250)})
		s.secrets = append(s.secrets, secret)
		s.liars = append(s.liars, wire.Contact{ID: id, Addr: netip.AddrPortFrom(ip, 7500)})
		return liar{id.Key.String(), uint64(id.Position), ip}
	}
}

func (s *stage) contacts(texts []string) []wire.Contact {
	var contacts []wire.Contact
	for _, text := range texts {
		c := must(files.ParseContact(text))
		id, _ := s.network.Puzzle.Try(c.Key)
		contacts = append(contacts, wire.Contact{ID: id, Addr: netip.AddrPortFrom(netip.MustParseAddr(c.Host), c.Port)})
	}
	return contacts
}

func (s *stage) play(n int, behave []string, honest []wire.Contact) {
	s.everyone = slices.Concat(s.liars, honest)
	p, a := s.plan, &s.plan.Attacks[0]
	p.Peers, p.Setup, p.Script, p.Scenario.Network.Nodes = nil, nil, nil, n+len(honest)
	a.Peers, a.Behave = nil, behave
	for i, c := range s.everyone {
		peer, lies := plan.Peer{Position: c.Position, Attack: -1}, i < len(s.liars)
		if lies {
			peer.Attack, a.Peers = 0, append(a.Peers, plan.PeerID(i))
		}
		p.Peers = append(p.Peers, peer)
		if i < n || !lies {
			p.Script = append(p.Script, plan.Step{Peer: plan.PeerID(i), Do: plan.Start})
		}
	}
	if s.gang == nil {
		s.gang = attack.NewGang(attack.Config{
			Plan: p, Epoch: epoch,
			Contact: func(id plan.PeerID) wire.Contact { return s.everyone[id] },
			Keyring: func(id plan.PeerID) identity.Keyring { return identity.NewKeyring(s.secrets[id]) },
		})
		go s.confer()
	}
	s.gang.Regroup(s.network.ID())
	for ; s.started < n; s.started++ {
		go s.drive(plan.PeerID(s.started), honest[:min(len(honest), 4)])
	}
}

var epoch = time.Now()

func (s *stage) confer() {
	for range time.Tick(time.Second) {
		s.mu.Lock()
		s.gang.Confer()
		s.mu.Unlock()
	}
}

// drive runs one liar until the process ends.
func (s *stage) drive(id plan.PeerID, bootstrap []wire.Contact) {
	s.mu.RLock()
	socket := must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(s.liars[id].Addr)))
	cfg := dht.Config{
		Rules: s.network.Rules, Self: s.liars[id].ID, Keys: identity.NewKeyring(s.secrets[id]),
		Bootstrap: bootstrap, Out: new(dht.Output),
	}
	rand.Read(cfg.Seed[:])
	attacker := s.gang.Start(time.Now(), id, cfg, nil)
	buffer := make([]byte, wire.MaxDatagram)
	for {
		_ = socket.SetReadDeadline(attacker.Deadline())
		s.mu.RUnlock()
		for _, d := range cfg.Out.Datagrams {
			_, _ = socket.WriteToUDPAddrPort(d.Data, d.To) // A fault may refuse it.
		}
		cfg.Out.Reset()
		n, from, err := socket.ReadFromUDPAddrPort(buffer)
		s.mu.RLock()
		if err == nil {
			attacker.Receive(time.Now(), from, buffer[:n])
		} else {
			attacker.Wake(time.Now())
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
