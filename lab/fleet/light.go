//go:build linux

package fleet

import (
	"os"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// changeLight starts or stops a light client. It is only opened by its lookup, so that the wait includes that.
func (m *member) changeLight(step plan.Step) {
	if step.Do != plan.Start {
		m.note(history.Change{Kind: history.Stopped})
		return
	}
	m.link = m.f.bootstrap(step)
	m.f.record(history.Line{Change: &history.Change{Peer: m.id, At: step.At, Kind: history.Started}})
}

// askAsLightClient makes a lookup with the Go package's light client. That runs in the lab's process,
// with a socket behind the firewall and a folder of its own.
func (m *member) askAsLightClient(step plan.Step, answer *calls.Answer) error {
	f := m.f
	network, err := lanternway.LoadNetwork(f.networkFile())
	if !f.must(err) {
		return err
	}
	network.Members = f.firstMembers()
	for _, c := range m.link {
		peer := lanternway.Contact{Key: c.Key, Host: c.Addr.Addr().String(), Port: c.Addr.Port()}
		network.Peers = append(network.Peers, peer)
	}
	client, err := lanternway.OpenLight(lanternway.LightConfig{
		Dir: string(m.disk), Network: network, Listen: f.contact(m.id).Addr.String(), ClockOffset: f.Peers[m.id].Clock,
	})
	if !f.must(err) {
		return err
	}
	var stop func() error
	m.api, stop = api.ClientOf(client)
	_, err = m.ask(f.ctx, step, "", answer)
	f.must(stop())
	for purpose, sent := range client.Node().Status().Sent {
		f.tally.addSent(history.Clients, purpose, costOf(api.Traffic(sent)))
	}
	f.must(client.Close())
	f.must(os.RemoveAll(string(m.disk)))
	return err
}

// firstMembers counts the first peers that strangers can reach.
func (f *fleet) firstMembers() (n int) {
	for _, p := range f.Peers {
		if p.First && !p.NAT {
			n++
		}
	}
	return n
}
