package api

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway"
)

// dependsOnOneAddress returns a warning if a link leads to only one machine, and has no name for that.
func dependsOnOneAddress(network *lanternway.Network) []string {
	contacts := slices.Concat(network.Peers, network.Bootstrap)
	keys, hosts := map[lanternway.PeerKey]bool{}, map[string]bool{}
	for _, c := range contacts {
		if ip, err := netip.ParseAddr(c.Host); err != nil || ip.IsLoopback() {
			return nil // A name follows its machine, and loopback never changes.
		}
		keys[c.Key], hosts[c.Host] = true, true
	}
	if len(keys) != 1 && len(hosts) != 1 {
		return nil
	}
	return []string{fmt.Sprintf("this link depends on one IP address, %s, and stops working if that changes; "+
		"give that machine a DNS name and invite with it as the host, or have another member open its port", contacts[0].Host)}
}
