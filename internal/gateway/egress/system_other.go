//go:build !linux

package egress

import "net/netip"

// Only Linux is asked about routes. Elsewhere no socket is seen either, so every program needs the user's word.

func (hostSystem) route(links, netip.Addr, netip.Addr, uint32) route { return route{} }

func (hostSystem) hasSelectiveRules() bool { return false }
