package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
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
	strategySetting = "Provide.Strategy"
	// authorizationsSetting has the passwords of the RPC API, by the names of their users.
	authorizationsSetting = "API.Authorizations"
	accessSetting         = authorizationsSetting + "." + routerName

	// ourStrategy announces each pin at once, and the node adds the files in folders.
	// Kubo's default is every block, some 4,000 for each gigabyte.
	ourStrategy = "roots"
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
	if c.get(strategySetting) == nil {
		settings[strategySetting] = ourStrategy
	} else if c.walksPins() {
		// Kubo otherwise leaves a new file to a shortcut that it takes only if it has a DHT.
		settings["Import.FastProvideDAG"] = true
	}
	for _, name := range []string{"Provide.Enabled", "Bitswap.Libp2pEnabled", "Bitswap.ServerEnabled"} {
		if c.has(name, false) {
			settings[name] = true
		}
	}
	if name := "Ipns.RepublishPeriod"; c.get(name) == nil || c.has(name, "") {
		settings[name] = ipfs.NamesPeriod.String()
	}
	const intervalSetting = "Provide.DHT.Interval"
	interval, err := time.ParseDuration(fmt.Sprint(c.get(intervalSetting)))
	if err == nil && (interval == 0 || interval > ipfs.KubosPeriod) {
		settings[intervalSetting] = ipfs.KubosPeriod.String()
	}
	return settings
}

// hasOurStrategy reports whether the user has left the choice of what is announced to attach.
func (c kuboConfig) hasOurStrategy(changes kuboChanges) bool {
	return !changes.isUsers(c, strategySetting)
}

func (c kuboConfig) strategyHas(part string) bool {
	strategy, _ := c.get(strategySetting).(string)
	return slices.Contains(strings.Split(strategy, "+"), part)
}

func (c kuboConfig) walksPins() bool { return c.strategyHas("pinned") || c.strategyHas("mfs") }

// gapInStrategy says what a strategy of the user's own leaves unpublished, if anything.
func (c kuboConfig) gapInStrategy(changes kuboChanges) string {
	switch {
	case c.hasOurStrategy(changes):
	case c.strategyHas("pinned"):
		return `Kubo announces at once only the last of several things in one "ipfs add", and the rest within 22 hours`
	case c.strategyHas("roots"):
		return "a file in a folder cannot be found by its own CID"
	case c.strategyHas("mfs"):
		return `Kubo keeps up only what is in "ipfs files", and not its pins`
	}
	return ""
}

// withAccess returns a password for the node and the setting that has it, if the user has put any on the RPC API.
func (c kuboConfig) withAccess() (secret string, settings map[string]any) {
	passwords := c.section(authorizationsSetting)
	delete(passwords, routerName)
	if len(passwords) == 0 {
		return "", c.withoutAccess()
	}
	earlier, _ := c.get(accessSetting + ".AuthSecret").(string)
	secret = cmp.Or(strings.TrimPrefix(earlier, "bearer:"), rand.Text())
	var paths []string
	for _, command := range ipfs.RPCCommands {
		paths = append(paths, "/api/v0/"+command)
	}
	return secret, map[string]any{accessSetting: map[string]any{"AuthSecret": "bearer:" + secret, "AllowedPaths": paths}}
}

// withoutAccess returns the setting that takes the node's password away, if it has one.
func (c kuboConfig) withoutAccess() map[string]any {
	passwords := c.section(authorizationsSetting)
	if passwords[routerName] == nil {
		return nil
	}
	delete(passwords, routerName)
	return map[string]any{authorizationsSetting: passwords}
}

func hasPassword(setting string, _ any) bool {
	return strings.HasPrefix(setting, authorizationsSetting)
}
