package main

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/wire"
)

// releases are the commits whose data folders must open whole. Add each new release, and change nothing else.
// Each has the features that it lacks.
var releases = map[string][]string{
	"4aabb97": {"tracker"}, "3bba735": {"claims"}, "29c9538": nil, "664b5929": nil, "48d5d43a": nil,
}

func TestUpgradingFromEachRelease(t *testing.T) {
	t.Parallel()
	for commit, lacks := range releases {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			program, version := build(t, commit)
			upgrade(t, program, version == wire.Version, lacks...)
		})
	}
}

// While every release speaks another version, this is what exercises the checks of a mixed network.
func TestUpgradingFromThisRelease(t *testing.T) {
	t.Parallel()
	upgrade(t, "lanternway", true)
}

// upgrade founds a community with the old program, and moves half of it and then the rest to this one.
// lacks are the features that the old program does not have.
func upgrade(t *testing.T, old string, sameProtocol bool, lacks ...string) {
	c := &community{T: t, dir: t.TempDir()}
	c.run(old, "network", "new", "club", "--private", "--difficulty", "2")
	members := []*member{c.join(old)}
	for len(members) < 10 {
		members = append(members, c.join(old, members[0]))
	}
	// The record of an owner who has left lives only in the others' data folders.
	leaver := c.join(old, members[0])
	c.awaitServing(members)
	left, kept, withdrawn := leaver.provide("left"), members[1].provide("kept"), members[6].provide("withdrawn")
	_, err := members[6].Withdraw(t.Context(), withdrawn.Key)
	c.check(err)
	leaver.stop()
	checkPrograms := func(*member) {}
	if !slices.Contains(lacks, "tracker") {
		checkPrograms = c.usePrograms(members[2], members[3], !slices.Contains(lacks, "claims"))
	}

	early, late := members[:5], members[5:]
	for _, m := range early {
		m.killWhileStarting()
		m.restart("lanternway")
	}
	if sameProtocol {
		c.workTogether(append(slices.Clone(members), c.join(old, early[0]), c.join("lanternway", late[0])))
	} else {
		c.tellEachOtherApart(c.join(old, early...), c.join("lanternway", late...), early[0])
	}

	for _, m := range late {
		m.restart("lanternway")
	}
	c.awaitServing(members)
	newcomer := c.join("lanternway", members[0])
	newcomer.expectAfterRestarts(left.Key, left)
	newcomer.expectAfterRestarts(kept.Key, kept)
	newcomer.expectAfterRestarts(withdrawn.Key)
	checkPrograms(newcomer)
	if again := members[1].provide("kept"); again.Seq <= kept.Seq {
		t.Errorf("version %d follows %d", again.Seq, kept.Seq)
	}

	// The old network file can be raised, and the old identities meet that.
	c.run("lanternway", "network", "raise", "club.toml", "8", "--in", "0s")
	for _, m := range members {
		m.restart("lanternway")
	}
	c.awaitServing(members)
	c.join("lanternway", members[0]).expectAfterRestarts(left.Key, left)
	members[0].expect(members[1].provide("raised"))
}

// usePrograms has owner name a file, and a BitTorrent client announce through it. With claims, the user offers one of
// those torrents too. It returns the check that all this has carried over.
func (c *community) usePrograms(owner, reader *member, claims bool) func(reader *member) {
	const client, users = "/ip4/127.0.0.1/tcp/6881", "/dns/users"
	named := owner.provide("named").Key
	c.check(owner.SetNames(c.Context(), map[lanternway.Key]string{named: "named.txt"}))
	seeded, shared := owner.announce("seeded", "started"), owner.announce("shared", "started")
	reader.awaitAddresses(seeded, client)
	var offered []string
	if claims {
		offered = []string{users}
		_, err := owner.Provide(c.Context(), shared, api.Offer{Addresses: offered})
		c.check(err)
	}
	reader.awaitAddresses(shared, append(offered, client)...)

	return func(reader *member) {
		library, err := owner.Library(c.Context(), "")
		if c.check(err); !strings.Contains(fmt.Sprint(library), "named.txt") {
			c.Errorf("its library is %+v", library)
		}
		reader.awaitAddresses(seeded, client)
		reader.awaitAddresses(shared, append(offered, client)...)
		owner.announce("seeded", "stopped")
		owner.announce("shared", "stopped")
		reader.awaitAddresses(seeded)
		reader.awaitAddresses(shared, offered...)
	}
}

// announce is a seeder's call to m's tracker.
func (m *member) announce(torrent, event string) lanternway.Key {
	hash := sha1.Sum([]byte(torrent))
	query := url.Values{"info_hash": {string(hash[:])}, "port": {"6881"}, "left": {"0"}, "numwant": {"0"}, "event": {event}}
	reply, err := http.Get(m.url + "/announce?" + query.Encode())
	m.c.check(err)
	reply.Body.Close()
	key, err := lanternway.ParseKey(hex.EncodeToString(hash[:]))
	m.c.check(err)
	return key
}

func (m *member) awaitAddresses(key lanternway.Key, want ...string) {
	m.c.Helper()
	m.c.await(fmt.Sprint(m.name, " finds ", want), func() bool {
		answer, err := m.Find(m.c.Context(), key, api.Query{})
		if len(want) == 0 {
			return errors.Is(err, lanternway.ErrNotFound)
		}
		return len(answer.Records) == 1 && fmt.Sprint(answer.Records[0].Addresses) == fmt.Sprint(want)
	})
}

// killWhileStarting starts this release in m's folder a few times, and kills it a little later each time.
func (m *member) killWhileStarting() {
	m.stop()
	for wait := 5 * time.Millisecond; wait < 200*time.Millisecond; wait *= 2 {
		process := m.command("lanternway")
		m.c.check(process.Start())
		time.Sleep(wait)
		process.Process.Kill()
		process.Wait()
	}
}

// workTogether has every member publish, and find what all the others have.
func (c *community) workTogether(members []*member) {
	c.awaitServing(members)
	for i, owner := range members {
		saved := owner.provide(fmt.Sprint("mixed", i))
		for _, reader := range members {
			reader.expect(saved)
		}
	}
}

// tellEachOtherApart takes a newcomer of each release who was given only peers of the other, and one of the upgraded peers.
func (c *community) tellEachOtherApart(old, recent, upgraded *member) {
	old.awaitFinding("version", "other-version")
	c.await("an upgraded peer counts the old one's packets", func() bool { return upgraded.status().Dropped["other_version"] > 0 })
	// Version 1 drops other versions in silence, so all that a newcomer can say is that nobody answers.
	recent.awaitFinding("no-peers", "other-version")
	if _, err := recent.Health(c.Context()); err == nil {
		c.Error("a node that has no peer of its version says that it is healthy")
	}
	old.stop()
	recent.stop()
}

// build returns the program of a commit, and the version of the protocol that it speaks.
func build(t *testing.T, commit string) (program string, version int) {
	c := &community{T: t, dir: t.TempDir()}
	archive := filepath.Join(c.dir, "source.tar")
	if output, err := exec.Command("git", "-C", "../..", "archive", "--output", archive, commit).CombinedOutput(); err != nil {
		t.Fatalf("this test needs the project's history; in a shallow clone, run \"git fetch --unshallow\": %v\n%s", err, output)
	}
	c.run("tar", "-xf", archive)
	// With -trimpath, the build cache serves although the folder is new.
	c.run("go", "build", "-trimpath", "-buildvcs=false", "-o", "old", "./cmd/lanternway")
	source, err := os.ReadFile(filepath.Join(c.dir, "internal/wire/wire.go"))
	c.check(err)
	version, err = strconv.Atoi(string(regexp.MustCompile(`\bVersion = (\d+)`).FindSubmatch(source)[1]))
	c.check(err)
	return filepath.Join(c.dir, "old"), version
}

// A community is a folder with the network file club.toml, and the processes that use it.
type community struct {
	*testing.T
	dir    string
	joined int
}

type member struct {
	*api.Client
	c            *community
	args         []string
	process      *exec.Cmd
	name         string
	peer, listen string
	url          string
}

func (c *community) join(program string, through ...*member) *member {
	c.joined++
	m := &member{c: c, name: fmt.Sprint("member", c.joined), listen: lastingPort()}
	for _, other := range through {
		m.args = append(m.args, "--bootstrap", other.peer+"@"+other.listen)
	}
	m.restart(program)
	c.Cleanup(m.stop)
	return m
}

// lastingPort returns a free address whose port the system will not give to someone else while its node restarts.
func lastingPort() string {
	for {
		if socket, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", 16000+rand.IntN(16000))); err == nil {
			defer socket.Close()
			return socket.LocalAddr().String()
		}
	}
}

var startedLine = regexp.MustCompile(`msg=started .* peer=(\w+) .* api=(\S+)`)

// restart runs program in m's data folder and on its port, and checks that it is still the same peer.
func (m *member) restart(program string) {
	m.stop()
	log, err := os.Create(filepath.Join(m.c.dir, m.name+".log"))
	m.c.check(err)
	defer log.Close()
	m.process = m.command(program)
	m.process.Stderr = log
	m.c.check(m.process.Start())
	var text []byte
	if !eventually(func() bool { text, _ = os.ReadFile(log.Name()); return startedLine.Match(text) }) {
		m.c.Fatalf("%s does not start:\n%s", m.name, text)
	}
	match := startedLine.FindStringSubmatch(string(text))
	if m.peer != "" && m.peer != match[1] {
		m.c.Fatalf("%s was %s, and is now %s", m.name, m.peer, match[1])
	}
	m.peer, m.url, m.Client = match[1], match[2], api.NewClient(match[2])
}

func (m *member) command(program string) *exec.Cmd {
	cmd := exec.Command(program, append([]string{"node", "--data", m.name, "--network", "club.toml", "--listen", m.listen, "--api", "127.0.0.1:0"}, m.args...)...)
	cmd.Dir = m.c.dir
	return cmd
}

func (m *member) stop() {
	if process := m.process; process != nil {
		m.process = nil
		m.c.check(errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
	}
}

func (m *member) status() api.Status {
	s, err := m.Status(m.c.Context())
	m.c.check(err)
	return s
}

func (m *member) provide(content string) api.Saved {
	m.c.Helper()
	key, _ := lanternway.KeyOf(strings.NewReader(content))
	saved, err := m.Provide(m.c.Context(), key, api.Offer{})
	m.c.check(err)
	return saved
}

// expect fails the test unless m finds what was saved, or a renewal of it.
func (m *member) expect(saved api.Saved) {
	m.c.Helper()
	answer, err := m.Find(m.c.Context(), saved.Key, api.Query{})
	if err != nil || len(answer.Records) != 1 || answer.Records[0].Owner != saved.Owner || answer.Records[0].Seq < saved.Seq {
		m.c.Fatalf("%s finds %+v, %v; want %+v", m.name, answer.Records, err, saved.Record)
	}
}

// expectAfterRestarts is for members that have all just been away, and may still be waiting for one who has left.
// Every answer must show exactly the wanted records, settled or unconfirmed, and one must settle.
func (m *member) expectAfterRestarts(key lanternway.Key, want ...api.Saved) {
	m.c.Helper()
	m.c.await(m.name+" has a settled answer", func() bool {
		answer, err := m.Find(m.c.Context(), key, api.Query{})
		records := answer.Records
		problem, ok := errors.AsType[*api.Problem](err)
		unsettled := ok && problem.Status == http.StatusGatewayTimeout && problem.Reason != ""
		if unsettled {
			records = problem.Unconfirmed
		}
		same := func(r api.Record, saved api.Saved) bool { return r.Owner == saved.Owner && r.Seq >= saved.Seq }
		settled := err == nil
		if len(want) == 0 {
			settled = errors.Is(err, lanternway.ErrNotFound)
		}
		if settled == unsettled || !slices.EqualFunc(records, want, same) {
			m.c.Fatalf("%s finds %+v, %v; want %+v", m.name, records, err, want)
		}
		return settled
	})
}

func (m *member) awaitFinding(codes ...string) {
	m.c.Helper()
	m.c.await(fmt.Sprint(m.name, " says one of ", codes), func() bool {
		return slices.ContainsFunc(m.status().Diagnosis, func(f api.Finding) bool { return slices.Contains(codes, f.Code) })
	})
}

func (c *community) awaitServing(members []*member) {
	c.Helper()
	for _, m := range members {
		c.await(m.name+" serves, and knows the others", func() bool {
			s := m.status()
			return s.Role == lanternway.Serving && s.Contacts >= len(members)-1
		})
	}
}

func (c *community) await(what string, done func() bool) {
	if c.Helper(); !eventually(done) {
		c.Fatal("still waiting until ", what)
	}
}

func (c *community) run(program string, args ...string) {
	cmd := exec.Command(program, args...)
	cmd.Dir = c.dir
	if output, err := cmd.CombinedOutput(); err != nil {
		c.Fatalf("%v: %v\n%s", cmd, err, output)
	}
}

func (c *community) check(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}
