// Package vet decides which of the addresses in strangers' records the tracker
// and the IPFS router pass on.
//
// The programs behind those doors dial whatever they are given, and a record's
// owner may have written anything: a socket on the reader's own machine, the
// reader's router, or a long list of victims.
package vet

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/multiformats/go-multiaddr"
	"golang.org/x/net/publicsuffix"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/network"
)

// A Lead is an owner, and one address that it gave. The address is empty if the owner gave none.
type Lead struct {
	Owner   lanternway.PeerKey
	Address multiaddr.Multiaddr
}

// Leads returns at most perOwner leads from each record, among those that are
// safe to dial and that the caller wants.
//
// Every owner's first lead comes before anyone's second, and owners keep the
// order of the page. So a program that reads only the start of the list gives
// no owner more of it for having named more addresses. The programs that share
// an owner take turns in the same way.
func Leads(rules network.Rules, page []lanternway.Record, perOwner int, wanted func(Lead) bool) []Lead {
	var byOwner [][]Lead
	for _, r := range page {
		addresses := r.Addresses
		if len(addresses) == 0 {
			addresses = []multiaddr.Multiaddr{nil}
		}
		var programs []string
		var byProgram [][]Lead
		for _, a := range addresses {
			lead := Lead{r.Owner, a}
			if !Safe(rules, a) || !wanted(lead) {
				continue
			}
			at := slices.Index(programs, programAt(a))
			if at < 0 {
				at, programs, byProgram = len(programs), append(programs, programAt(a)), append(byProgram, nil)
			}
			byProgram[at] = append(byProgram[at], lead)
		}
		leads := inTurn(byProgram)
		byOwner = append(byOwner, leads[:min(len(leads), perOwner)])
	}
	return inTurn(byOwner)
}

// programAt returns the peer ID that a ends in, if any.
func programAt(a multiaddr.Multiaddr) string {
	if len(a) == 0 || a[len(a)-1].Code() != multiaddr.P_P2P {
		return ""
	}
	return string(a[len(a)-1].RawValue())
}

// inTurn returns the first of each list, then the second of each, and so on.
func inTurn(lists [][]Lead) []Lead {
	var rounds [][]Lead
	for _, list := range lists {
		for i, lead := range list {
			if i == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[i] = append(rounds[i], lead)
		}
	}
	return slices.Concat(rounds...)
}

var (
	encrypted = []int{multiaddr.P_TLS, multiaddr.P_WSS, multiaddr.P_HTTPS}
	// layers are the protocols that may follow a host and a port. They are listed, so that one
	// which a later version of multiaddr adds is refused until someone has thought about it.
	// None names another host, or lets the owner choose what an HTTP request asks for.
	layers = append([]int{
		multiaddr.P_QUIC, multiaddr.P_QUIC_V1, multiaddr.P_WEBTRANSPORT, multiaddr.P_WEBRTC, multiaddr.P_WEBRTC_DIRECT,
		multiaddr.P_CERTHASH, multiaddr.P_NOISE, multiaddr.P_UTP, multiaddr.P_WS, multiaddr.P_HTTP, multiaddr.P_P2P, multiaddr.P_CIRCUIT,
	}, encrypted...)
)

// Safe reports whether a program may be sent to a on a stranger's word.
func Safe(rules network.Rules, a multiaddr.Multiaddr) bool {
	if len(a) == 0 || len(a) == 1 && a[0].Code() == multiaddr.P_P2P {
		return true // It says who, and not where.
	}
	if len(a) < 2 || a[1].Code() != multiaddr.P_TCP && a[1].Code() != multiaddr.P_UDP || a[1].Value() == "0" {
		return false
	}
	// The owner of a name can point it at the reader's LAN at any moment, so looking it up here would
	// prove nothing. Under TLS, the program stops at the handshake with whoever is there.
	// It must be the first thing that is spoken: TLS beyond a relay does nothing for the way to the relay.
	underTLS := len(a) > 2 && a[1].Code() == multiaddr.P_TCP && slices.Contains(encrypted, a[2].Code())
	safeName := func(name string) bool { return rules.Private || underTLS && isPublicName(name) }

	for _, c := range a[2:] {
		if !slices.Contains(layers, c.Code()) && (c.Code() != multiaddr.P_SNI || !safeName(c.Value())) {
			return false
		}
	}
	switch a[0].Code() {
	case multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6:
		return safeName(a[0].Value())
	}
	ip, _ := lease.SplitIP(a)
	return rules.Allows(netip.AddrPortFrom(ip, 1))
}

// HasPublicName reports whether a begins with a DNS name that is not of the reader's own network.
func HasPublicName(a multiaddr.Multiaddr) bool {
	names := []int{multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6, multiaddr.P_DNSADDR}
	return len(a) > 0 && slices.Contains(names, a[0].Code()) && isPublicName(strings.TrimSuffix(a[0].Value(), "."))
}

// hostName leaves out the characters that would let a name pass for more of a URL.
var hostName = regexp.MustCompile(`^(?:[a-z0-9-]+\.)+([a-z0-9-]+)$`)

// isPublicName reports whether name is under a top-level domain of the internet's.
// That rules out localhost, the .local, .lan and .home.arpa of home networks, and an IP address in any spelling.
func isPublicName(name string) bool {
	match := hostName.FindStringSubmatch(strings.ToLower(name))
	if match == nil || match[1] == "arpa" {
		return false
	}
	// The list has only a wildcard for some countries, which the domain alone does not match.
	_, delegated := publicsuffix.PublicSuffix("example." + match[1])
	return delegated
}
