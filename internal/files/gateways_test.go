package files

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/network"
)

func TestGatewaysTravelInALinkAndLeaveItTheSameNetwork(t *testing.T) {
	without := Network{Rules: network.Rules{Name: "club", MaxLifetime: time.Hour}}
	with := without
	with.Gateways = []string{"https://gateway.example.org", "http://[2001:db8::1]:8080/lanternway/"}
	for _, n := range []Network{without, with} {
		link, err := n.Link()
		read, unread := ParseLink(link)
		if err != nil || unread != nil || read.ID() != without.ID() || !slices.Equal(read.Gateways, n.Gateways) || len(read.Unknown) > 0 {
			t.Fatalf("got %+v, %v, %v", read, err, unread)
		}
	}
	for _, bad := range [][]string{
		{"gateway.example.org"}, {"file:///etc/passwd"}, {"https://me:secret@example.org"}, {"https://example.org/?a="},
		{"https://example.org/\x1b[2J"}, {"https://:443"}, slices.Repeat(with.Gateways, MaxGateways),
	} {
		if CheckGateways(bad) == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}
