//go:build !linux

package door

import (
	"math"
	"net"
	"net/netip"
)

// Only Linux is asked whose a socket is.

func socketBetween(_, _ netip.AddrPort) *Socket { return nil }

func listeners() ([]Socket, bool) { return nil, false }

func isClosed(net.Conn) bool { return false }

func receivers() []Socket { return nil }

func (Caller) hasInProcess(Socket) bool { return true }

func isOpaque(Socket) bool { return true }

// IsFleeting reports false, since only Linux is asked which addresses are temporary.
func IsFleeting(netip.Addr) bool { return false }

func descriptorLimit() int { return math.MaxInt32 }

func isOwnCommand(*Socket) bool { return false }

// IsAlone reports false, since only Linux says which connections a process has.
func IsAlone(netip.AddrPort) bool { return false }

// PortsOf returns nothing, since only Linux says which ports a process has.
func PortsOf(string, uint16) []uint16 { return nil }
