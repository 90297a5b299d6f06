package interop

import (
	"errors"
	"os/exec"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/lab/testbed"
)

// A village is a club of five. Each member is behind a router of its own, and only the founder's forwards a port.
type village struct {
	*club
	founder *testbed.Node
	line    *router
	// homes are the other four, each of which has provided the key with its index.
	homes   []*testbed.Node
	routers []*router
	keys    []string
}

// TestHealing follows docs/guides/club.md. No node is restarted.
func TestHealing(t *testing.T) {
	t.Parallel()
	internet := testbed.NewEmptyInternet(t)
	var all sync.WaitGroup
	for name, tell := range map[string]func(*village){
		"the founder dies": func(v *village) {
			v.founder.Stop()
			v.routers[0].forward()
			v.heals(5 * time.Minute)
		},
		"the founder moves, and another opens its port": func(v *village) {
			v.moveFounder()
			v.routers[0].forward()
			v.heals(5 * time.Minute)
		},
		"the founder moves, and nobody can be reached": func(v *village) {
			v.moveFounder()
			time.Sleep(time.Minute)
			if v.settles(v.homes[0], v.keys[1]) {
				v.Fatal("the founder is still reached")
			}
			link := v.link()
			for _, home := range v.homes {
				v.exits(home, 0, "in touch with club", "join", link)
			}
			v.heals(10 * time.Second)
		},
	} {
		all.Go(func() { t.Run(name, func(t *testing.T) { tell(newVillage(t, internet)) }) })
	}
	all.Wait()
}

func newVillage(t *testing.T, internet *testbed.Internet) *village {
	v := &village{club: &club{T: t, internet: internet}, line: newRouter(t, internet)}
	v.line.forward()
	host := v.line.newHost(2)
	host.Run(internet.Program, "network", "new", "club", "--difficulty", "2")
	v.founder = internet.RunNode(host, "--network", "club.toml")
	link := v.link()
	for range 4 {
		r := newRouter(t, internet)
		v.routers, v.homes = append(v.routers, r), append(v.homes, internet.RunNode(r.newHost(2), link))
	}
	for _, home := range v.homes {
		home.AwaitRole(lanternway.Client)
		v.keys = append(v.keys, v.provide(home, false))
	}
	time.Sleep(75 * time.Second) // Each asks the founder for the others' addresses at least once a minute.
	return v
}

// moveFounder gives its router another address. The other routers would go on sending it the old one's packets, until
// their ARP caches had run out.
func (v *village) moveFounder() {
	v.line.Run("nft", "insert rule inet filter prerouting ip daddr "+v.line.ip+" drop")
	v.line.move(v.line.ip + "0")
	v.line.Run("conntrack", "--flush")
}

// link returns one from the founder, who is told where its router is.
func (v *village) link() string {
	invitation := v.founder.Run(v.internet.Program, "invite", "--host", v.line.ip)
	return regexp.MustCompile(`(?m)^lanternway:\S+$`).FindString(invitation)
}

// heals fails the test unless each home finds every earlier key in that time, and then a new one. None may be denied.
func (v *village) heals(limit time.Duration) {
	v.Helper()
	within(v.T, limit, "all find each other's files", func() bool {
		for _, asker := range v.homes {
			for _, key := range v.keys {
				if !v.settles(asker, key) {
					return false
				}
			}
		}
		return true
	})
	for _, owner := range v.homes {
		key := v.provide(owner, false)
		for _, asker := range v.homes {
			within(v.T, 10*time.Second, "a new file is found", func() bool { return v.settles(asker, key) })
		}
	}
}

func (v *village) settles(asker *testbed.Node, key string) bool {
	v.Helper()
	output, err := asker.Try(v.internet.Program, "find", "--no-check", key)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() != 3 {
		v.Fatalf("find exits with %d:\n%s", exit.ExitCode(), output)
	}
	return err == nil
}
