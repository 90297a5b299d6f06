//go:build !linux

package door

import (
	"net"
	"net/netip"
)

// Only Linux is asked whose a socket is, and how a user is routed.

func socketBetween(_, _ netip.AddrPort) *socket { return nil }

func listeners() ([]socket, bool) { return nil, false }

func isClosed(net.Conn) bool { return false }

func receivers() []socket { return nil }

func sameProcess(_, _ socket) bool { return true }

func route(_, _ netip.Addr, _ uint32) int { return 0 }

// PortsOf returns nothing, since only Linux says which ports a process has.
func PortsOf(string, uint16) []uint16 { return nil }
