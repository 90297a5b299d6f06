package rpc

import (
	"errors"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// mismatchGap bounds the mismatches that we send, since anyone can ask for them from a forged address.
const mismatchGap = 50 * time.Millisecond

// receiveForeign takes a datagram whose header was refused for the given reason, and returns what to count it as.
func (ep *Endpoint) receiveForeign(from netip.AddrPort, datagram []byte, reason error) error {
	if m, ok := wire.ParseMismatch(datagram); ok {
		return ep.receiveMismatch(from, m)
	}
	now := ep.env.Now()
	if errors.Is(reason, wire.ErrMalformed) || ep.mismatches.Owed(now) >= burst {
		return reason
	}
	if answer, ok := wire.AppendMismatch(ep.out.Spare(), datagram); ok && ep.uplink.Notifies(now, OnWire(from, len(answer))) {
		ep.mismatches.Spend(now, mismatchGap)
		ep.emit(Datagram{To: from, Data: answer, Purpose: wire.ForTable})
	}
	return reason
}

// receiveMismatch leaves the request open, so a forged mismatch cannot keep a true reply from being heard.
func (ep *Endpoint) receiveMismatch(from netip.AddrPort, m wire.Mismatch) error {
	r, asked := ep.pending[m.ID]
	if !asked || r.to.Addr != from {
		return errUnasked
	}
	if ep.Mismatched != nil {
		ep.Mismatched(r.to, m.Version)
	}
	if m.Version != wire.Version {
		return wire.ErrVersion
	}
	return wire.ErrNetwork
}
