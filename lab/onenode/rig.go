//go:build linux

package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternway/lanternway/internal/host/child"
	"github.com/lanternway/lanternway/lab/fleet/netns"
)

const (
	// clientPort is where the announcing client listens, and gatewayAddr where the node's public gateway does.
	clientPort, gatewayAddr = 6881, "127.0.0.1:19999"
	joinTime                = 4 * time.Minute
)

// A rig is the node under test, the other members, and what they have been given.
type rig struct {
	members              int
	roundTrip            time.Duration
	ownCores, otherCores string
	program              string

	began     time.Time
	dir, link string
	unmount   func() error
	subject   *node
	holders   []*node
	// starts is served by one thread, since a child dies with the thread that has started it.
	starts chan func()

	keys
	wrongs atomic.Int64
	mu     sync.Mutex
	best   float64
}

type node struct {
	ip, api, dir string
	process      *child.Process
}

func (r *rig) setUp() (err error) {
	r.dir, err = os.MkdirTemp("", "onenode")
	if err != nil {
		return err
	}
	r.unmount, err = netns.MountMemory(filepath.Join(r.dir, "memory"))
	if err != nil {
		return err
	}
	r.salt, r.link, r.starts = rand.Text(), filepath.Join(r.dir, "net.toml"), make(chan func())
	go func() {
		runtime.LockOSThread()
		for start := range r.starts {
			start()
		}
	}()
	err = errors.Join(
		pin(r.otherCores), r.delayDatagrams(), listenAsClient(),
		command(r.program, "network", "new", "load", "--difficulty", "1", "-o", r.link),
	)
	if err != nil {
		return err
	}
	return r.startAll()
}

func (r *rig) startAll() error {
	for i := range r.members {
		n := r.newNode(i, "memory")
		r.holders = append(r.holders, n)
		if err := r.start(n, r.otherCores); err != nil {
			return err
		}
		time.Sleep(60 * time.Millisecond)
		if i > 0 {
			continue
		}
		var invitation struct{ Link string }
		invites := func() bool { return n.call("GET", "/v1/invitation?host="+n.ip, nil, &invitation) == http.StatusOK }
		if err := await("a link", time.Minute, invites); err != nil {
			return err
		}
		r.link = invitation.Link
	}
	r.subject = r.newNode(r.members, "disk")
	if err := r.start(r.subject, r.ownCores); err != nil {
		return err
	}
	for _, n := range append(r.holders, r.subject) {
		if err := r.awaitServing(n); err != nil {
			return err
		}
	}
	r.say(step{text: "set-up"}, "%d members serve", r.members+1)
	return nil
}

func (r *rig) close() {
	for _, n := range append(r.holders, r.subject) {
		n.stop(syscall.SIGKILL)
	}
	if r.unmount != nil {
		_ = r.unmount() // It goes with the namespace in any case.
	}
	os.RemoveAll(r.dir)
}

// pin holds this process to some cores.
func pin(cores string) error {
	err := command("taskset", "-a", "-c", "-p", cores, strconv.Itoa(os.Getpid()))
	runtime.SetDefaultGOMAXPROCS()
	return err
}

func command(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, args, err, out)
	}
	return nil
}

// listenAsClient opens the port that the announces name.
func listenAsClient() error {
	listener, err := net.Listen("tcp4", fmt.Sprint(":", clientPort))
	if err != nil {
		return err
	}
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			c.Close()
		}
	}()
	return nil
}

func await(what string, limit time.Duration, done func() bool) error {
	for end := time.Now().Add(limit); !done(); time.Sleep(300 * time.Millisecond) {
		if time.Now().After(end) {
			return fmt.Errorf("waited in vain for %s", what)
		}
	}
	return nil
}

func (r *rig) newNode(i int, folder string) *node {
	return &node{
		ip: fmt.Sprintf("11.%d.%d.1", i/256, i%256), api: fmt.Sprint("127.0.0.1:", 20000+i),
		dir: filepath.Join(r.dir, folder, strconv.Itoa(i)),
	}
}

func (r *rig) start(n *node, cores string, flags ...string) (err error) {
	cmd := exec.Command("taskset", append([]string{
		"-c", cores, r.program, "node", "--data", n.dir, "--api", n.api, "--listen", n.ip + ":7500",
		"--mdns=false", "--port-mapping", "off", "--upload-cap", "0", "--network", r.link,
	}, flags...)...)
	n.process, err = r.spawn(cmd)
	return err
}

func (r *rig) spawn(cmd *exec.Cmd) (p *child.Process, err error) {
	started := make(chan struct{})
	r.starts <- func() {
		p, err = child.Start(cmd, "")
		close(started)
	}
	<-started
	return p, err
}

func (n *node) stop(how os.Signal) {
	if n != nil && n.process != nil {
		n.process.Stop(how)
	}
}

func (r *rig) awaitServing(n *node) error {
	return await("a node to serve", joinTime, func() bool {
		s := n.status()
		return s.Role == "serving" && s.Contacts >= r.members*9/10
	})
}

// restart may change the program, so that two builds of one protocol can be compared among the same members.
func (r *rig) restart(s step) error {
	r.subject.stop(syscall.SIGTERM)
	var flags []string
	if s.args["gateway"] == "true" {
		flags = []string{"--gateway", gatewayAddr, "--gateway-rate", "0"}
	}
	r.program = s.word("bin", r.program)
	if err := r.start(r.subject, s.word("cores", r.ownCores), flags...); err != nil {
		return err
	}
	err := r.awaitServing(r.subject)
	r.say(s, "it serves")
	return err
}

func (r *rig) setCaps(s step) error {
	for _, n := range r.holders {
		if code := n.call("PUT", "/v1/upload-cap", map[string]int{"bytes": s.count("bytes", 0)}, nil); code/100 != 2 {
			return fmt.Errorf("the cap was refused with %d", code)
		}
	}
	r.say(s, "they are set")
	return nil
}

var client = &http.Client{Timeout: 2 * time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// call returns the status code, or 0 if there was no answer.
func (n *node) call(method, path string, body, into any) int {
	var text []byte
	if body != nil {
		text, _ = json.Marshal(body) // Plain data cannot fail.
	}
	request, _ := http.NewRequest(method, "http://"+n.api+path, bytes.NewReader(text))
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); into != nil && json.Unmarshal(text, into) != nil {
		return 0
	}
	return response.StatusCode
}
