//go:build linux

package fleet

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// startAttacker gives an attacker a socket and a goroutine, until the run ends.
func (f *fleet) startAttacker(id plan.PeerID, bootstrap []wire.Contact) {
	f.work.Go(func() {
		self := f.contact(id)
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(self.Addr))
		if !f.must(err) {
			return
		}
		context.AfterFunc(f.ctx, func() { _ = socket.Close() })
		cfg := dht.Config{Rules: f.rules, Self: self.ID, Keys: f.keyring(id), Bootstrap: bootstrap, Out: new(dht.Output)}
		_, _ = rand.Read(cfg.Seed[:])
		attacker := f.gang.Start(time.Now(), id, cfg, nil)

		for buffer := make([]byte, wire.MaxDatagram); ; {
			f.send(socket, cfg.Out)
			_ = socket.SetReadDeadline(attacker.Deadline())
			switch n, from, err := socket.ReadFromUDPAddrPort(buffer); {
			case err == nil:
				attacker.Receive(time.Now(), from, buffer[:n])
			case errors.Is(err, os.ErrDeadlineExceeded):
				attacker.Wake(time.Now())
			default:
				f.must(err)
				return
			}
		}
	})
}

func (f *fleet) keyring(id plan.PeerID) identity.Keyring { return identity.NewKeyring(f.Secret(id)) }

func (f *fleet) send(socket *net.UDPConn, out *dht.Output) {
	const headers = 20 + 8
	for _, d := range out.Datagrams {
		_, _ = socket.WriteToUDPAddrPort(d.Data, d.To)
		f.tally.addSent(history.Attackers, d.Purpose.String(), history.Cost{Packets: 1, Bytes: int64(headers + len(d.Data))})
	}
	out.Reset()
}
