package interop

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/lab/testbed"
)

// A club is a community that is founded by the commands of docs/guides/found.md.
type club struct {
	*testing.T
	internet *testbed.Internet
	files    int
}

// TestFounding has every member but the founder behind a router of its own. None is given any flag.
func TestFounding(t *testing.T) {
	t.Parallel()
	c := &club{T: t, internet: testbed.NewEmptyInternet(t)}
	host, _ := c.internet.NewHost(t)
	host.Run(c.internet.Program, append(c.fromGuide("network new club"), "--difficulty", "2")...)
	founder := c.internet.RunNode(host, c.fromGuide("node --network club.toml")[1:]...)
	c.says(founder, "Waiting for the first members")

	ann, _ := c.join(founder)
	first := c.provide(ann, false)
	bob, _ := c.join(founder)
	c.finds(bob, ann, first)
	c.says(bob, "Lookups work.", "Saving needs 7 more open ports")
	if found := bob.Run(c.internet.Program, "peer", ann.Key.String()); !strings.HasSuffix(found, " online") {
		t.Errorf("peer says:\n%s", found)
	}
	mistake := c.provide(ann, false)
	c.exits(ann, 3, "withdrawal is in effect", "withdraw", mistake)
	c.exits(bob, 1, "not found", "find", mistake)

	// Eight members, of whom four forward their ports. The last of those does so with its node running.
	var reachable []*testbed.Node
	for range 3 {
		reachable = append(reachable, c.joinForwarded(founder))
	}
	late, router := c.join(founder)
	late.AwaitRole(lanternway.Client)
	router.forward()
	late.AwaitRole(lanternway.Serving)
	founder.Stop()
	second := c.provide(bob, false)
	c.join(late)
	eighth, _ := c.join(ann)
	c.finds(eighth, bob, second)
	c.finds(eighth, ann, first)

	// Twelve, of whom eight can be reached. What was provided before is saved without being asked again.
	for range 4 {
		reachable = append(reachable, c.joinForwarded(reachable[0]))
	}
	c.finds(reachable[len(reachable)-1], ann, first)
	ann.Await(lanternway.Client)
	bob.Await(lanternway.Client)
	c.finds(eighth, ann, c.provide(ann, true))

	for _, node := range append(reachable, late) {
		node.Stop()
	}
	c.says(ann, "Not connected")
}

// fromGuide returns the arguments of a command, which the guide must have.
func (c *club) fromGuide(command string) []string {
	if guide, err := os.ReadFile("../docs/guides/found.md"); err != nil || !strings.Contains(string(guide), "\nlanternway "+command+"\n") {
		c.Fatalf("the guide does not say %q: %v", command, err)
	}
	return strings.Fields(command)
}

func (c *club) join(inviter *testbed.Node) (*testbed.Node, *router) {
	r := newRouter(c.T, c.internet)
	return c.start(r, inviter), r
}

func (c *club) joinForwarded(inviter *testbed.Node) *testbed.Node {
	r := newRouter(c.T, c.internet)
	r.forward()
	node := c.start(r, inviter)
	node.AwaitRole(lanternway.Serving)
	return node
}

func (c *club) start(r *router, inviter *testbed.Node) *testbed.Node {
	c.fromGuide("node LINK")
	link := regexp.MustCompile(`(?m)^lanternway:\S+$`).FindString(inviter.Run(c.internet.Program, c.fromGuide("invite")...))
	return c.internet.RunNode(r.newHost(2), link)
}

// provide has node provide a new file, and returns its key.
func (c *club) provide(node *testbed.Node, saved bool) string {
	c.files++
	content := fmt.Sprint("file ", c.files)
	write(c.T, node.Host, "file", []byte(content))
	if saved {
		c.exits(node, 0, "with 8 receipts", "provide", "file")
	} else {
		c.exits(node, 3, "can be found already", "provide", "file")
	}
	key, _ := lanternway.KeyOf(strings.NewReader(content))
	return key.String()
}

func (c *club) exits(node *testbed.Node, want int, words string, args ...string) {
	c.Helper()
	began, code := time.Now(), 0
	output, err := node.Try(c.internet.Program, args...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code = exit.ExitCode()
	}
	if c.Logf("%s took %.1f s", args[0], time.Since(began).Seconds()); code != want || !strings.Contains(output, words) {
		c.Fatalf("%v exits with %d, want %d and %q:\n%s", args, code, want, words, output)
	}
}

// finds has a member that has just started find owner online.
func (c *club) finds(asker, owner *testbed.Node, key string) {
	c.Helper()
	within(c.T, 20*time.Second, "a member finds another's file", func() bool { return marks(c.internet, asker, owner, key, "online") })
}

func (c *club) says(node *testbed.Node, words ...string) {
	c.Helper()
	for _, w := range words {
		timed(c.T, "the status says "+w, func() bool {
			return strings.Contains(strings.Join(strings.Fields(node.Run(c.internet.Program, "status")), " "), w)
		})
	}
}

// goesOffline ends a provider behind a router with the given signal.
func goesOffline(signal os.Signal) story {
	return func(t *testing.T, internet *testbed.Internet) {
		provider, asker := internet.StartNode(newRouter(t, internet).newHost(2)), internet.StartNode(newRouter(t, internet).newHost(2))
		provider.Await(lanternway.Client)
		key := provider.Key.String()
		provider.Run(internet.Program, "provide", key)
		timed(t, "the provider is online", func() bool { return marks(internet, asker, provider, key, "online") })
		provider.Process.Signal(signal)
		within(t, 70*time.Second, "the provider is offline", func() bool { return marks(internet, asker, provider, key, "offline") })
	}
}

// marks reports whether asker finds owner's record with the given word after it.
func marks(internet *testbed.Internet, asker, owner *testbed.Node, key, word string) bool {
	found, _ := asker.Try(internet.Program, "find", key)
	return regexp.MustCompile(`(?m)^` + owner.Key.String() + ` .* ` + word + `$`).MatchString(found)
}

// within fails only if a look that began after the limit is in vain, so that a slow machine does not fail it.
func within(t *testing.T, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	began := time.Now()
	for looked := began; !holds(); looked = time.Now() {
		if looked.Sub(began) > limit {
			t.Fatalf("not within %v: %s", limit, what)
		}
		time.Sleep(time.Second)
	}
	t.Logf("%s after %.1f s", what, time.Since(began).Seconds())
}
