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
	m.link = m.f.givenAt(step).Network
	m.f.record(history.Line{Change: &history.Change{Peer: m.id, At: step.At, Kind: history.Started}})
}

// askAsLightClient makes a lookup with the Go package's light client. That runs in the lab's process,
// with a socket behind the firewall and a folder of its own.
func (m *member) askAsLightClient(step plan.Step, answer *calls.Answer) error {
	f := m.f
	client, err := m.openLight()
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

func (m *member) openLight() (*lanternway.LightClient, error) {
	f := m.f
	link, err := m.link.Link()
	if err != nil {
		return nil, err
	}
	cfg := lanternway.LightConfig{
		Dir: string(m.disk), Listen: f.contact(m.id).Addr.String(), ClockOffset: f.Peers[m.id].Clock,
	}
	cfg.Network, err = lanternway.LoadNetwork(link)
	if err != nil {
		return nil, err
	}
	if f.Peers[m.id].Visitor {
		cfg.Via = []string{"http://" + f.layout.Gateway(f.Asked(m.id)).String()}
	}
	return lanternway.OpenLight(cfg)
}
