package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/ipfs"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

const (
	routerName = "lanternway"
	// ownRouting is for a Kubo without the public network's settings, which its default would need.
	ownRouting = "dht"

	routingSetting  = "Routing.Type"
	routersSetting  = "Routing.Routers"
	methodsSetting  = "Routing.Methods"
	autoConfSetting = "AutoConf.Enabled"
)

// A kuboConfig is what "ipfs config show" prints. Its methods return settings by their names in "ipfs config".
type kuboConfig map[string]any

// get returns nil for a setting that has its default.
func (c kuboConfig) get(name string) any {
	value := any(map[string]any(c))
	for part := range strings.SplitSeq(name, ".") {
		section, _ := value.(map[string]any)
		value = section[part]
	}
	return value
}

func (c kuboConfig) has(name string, value any) bool {
	present, _ := json.Marshal(c.get(name)) // Plain data cannot fail.
	wanted, _ := json.Marshal(value)
	return bytes.Equal(present, wanted)
}

// section returns a copy of a setting that has named parts.
func (c kuboConfig) section(name string) map[string]any {
	parts, _ := c.get(name).(map[string]any)
	return maps.Collect(maps.All(parts))
}

// list returns a setting that is one text, or a list of them.
func (c kuboConfig) list(name string) (texts []string) {
	if text, isOne := c.get(name).(string); isOne {
		return []string{text}
	}
	values, _ := c.get(name).([]any)
	for _, value := range values {
		texts = append(texts, fmt.Sprint(value))
	}
	return texts
}

func (c kuboConfig) describe() api.Kubo {
	id, _ := c.get("Identity.PeerID").(string)
	return api.Kubo{ID: id, API: loopbackIn(c.list("Addresses.API")), Relays: c.list(ipfs.RelaysSetting)}
}

// loopbackIn returns where some multiaddrs listen on loopback.
func loopbackIn(addresses []string) netip.AddrPort {
	for _, text := range addresses {
		address, _ := multiaddr.NewMultiaddr(text) // A bad one has no endpoint.
		switch at := lease.Endpoint(address); {
		case at.Addr().IsLoopback():
			return at
		case at.Addr() == netip.IPv4Unspecified():
			return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), at.Port())
		case at.Addr() == netip.IPv6Unspecified():
			return netip.AddrPortFrom(netip.IPv6Loopback(), at.Port())
		}
	}
	return netip.AddrPort{}
}

// routedBy returns the settings that make the node at url Kubo's only router, and keep Kubo out of the public network.
// The user's own peers, resolvers and routers stay in their lists.
func (c kuboConfig) routedBy(url string) map[string]any {
	methods := map[string]any{}
	for _, method := range []string{"find-providers", "find-peers", "provide", "get-ipns", "put-ipns"} {
		methods[method] = map[string]any{"RouterName": routerName}
	}
	routers := c.section(routersSetting)
	routers[routerName] = map[string]any{"Type": "http", "Parameters": map[string]any{"Endpoint": url}}
	settings := map[string]any{
		routingSetting: "custom", routersSetting: routers, methodsSetting: methods,
		autoConfSetting: false, "AutoTLS.Enabled": false,
	}
	if name := "Routing.AcceleratedDHTClient"; c.has(name, true) {
		settings[name] = false // Kubo does not start with both that and a custom router.
	}
	for _, name := range []string{"Bootstrap", "Routing.DelegatedRouters", "Ipns.DelegatedPublishers"} {
		if slices.ContainsFunc(c.list(name), isOfPublicNetwork) {
			settings[name] = slices.DeleteFunc(c.list(name), isOfPublicNetwork)
		}
	}
	const resolversSetting = "DNS.Resolvers"
	resolvers := c.section(resolversSetting)
	maps.DeleteFunc(resolvers, func(_ string, url any) bool { return url == "auto" })
	if len(resolvers) < len(c.section(resolversSetting)) {
		settings[resolversSetting] = resolvers
	}
	return settings
}

// isOfPublicNetwork knows Kubo's placeholder, and the bootstrap peers that it listed before it had one.
func isOfPublicNetwork(entry string) bool {
	return entry == "auto" || strings.Contains(entry, "bootstrap.libp2p.io/") ||
		strings.HasSuffix(entry, "/QmaCpDMGvV2BGHeYERUEnRQAwe3N8SzbUtfsmvsqQLuvuJ")
}

// unrouted returns the settings that take the node out of Kubo's routing, however it came to be there.
func (c kuboConfig) unrouted() map[string]any {
	routers := c.section(routersSetting)
	if routers[routerName] == nil {
		return nil
	}
	delete(routers, routerName)
	settings := map[string]any{routersSetting: routers, methodsSetting: nil}
	if len(routers) == 0 {
		settings[routersSetting] = nil
	}
	if c.has(routingSetting, "custom") {
		settings[routingSetting] = ownRouting
	}
	return settings
}

// sharing returns the settings without which Kubo would not provide its files, keep them published or exchange them.
func (c kuboConfig) sharing() map[string]any {
	settings := map[string]any{}
	if name := "Provide.Strategy"; c.get(name) == nil {
		// That is enough to fetch a file or a folder. The default is every block, some 4,000 for each gigabyte.
		settings[name] = "roots"
	}
	for _, name := range []string{"Provide.Enabled", "Bitswap.Libp2pEnabled", "Bitswap.ServerEnabled"} {
		if c.has(name, false) {
			settings[name] = true
		}
	}
	const intervalSetting = "Provide.DHT.Interval"
	interval, err := time.ParseDuration(fmt.Sprint(c.get(intervalSetting)))
	if err == nil && (interval == 0 || interval > ipfs.KubosPeriod) {
		settings[intervalSetting] = ipfs.KubosPeriod.String()
	}
	return settings
}
