package mdns

import (
	"net/netip"
	"testing"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

var example = Config{Network: network.ID{1}, Key: identity.Secret{}.Key(), Listen: netip.MustParseAddrPort("192.168.1.2:7500")}

func TestMessagesAreReadAsWritten(t *testing.T) {
	if got := parse(question()); got != (message{asks: true}) {
		t.Errorf("a question was read as %+v", got)
	}
	want := message{network: example.Network.String(), key: example.Key, port: 7500}
	if got := parse(announcement(example, example.Listen.Addr())); got != want {
		t.Errorf("an announcement was read as %+v", got)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(question())
	f.Add(announcement(example, example.Listen.Addr()))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if m := parse(datagram); m.asks && m.port != 0 {
			t.Error("an announcement would be answered, and that could go on for ever")
		}
	})
}
