package portmap

import (
	"context"
	"net/netip"
	"strings"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMP speaks RFC 6886, where making a mapping, checking it and renewing it
// are all the same small request.
type natPMP struct {
	route
	port uint16
}

func (*natPMP) String() string { return "NAT-PMP" }

func (n *natPMP) forward(ctx context.Context) (grant, error) {
	client := n.client(patience)
	address, err := await(ctx, client.GetExternalAddress)
	if err != nil {
		return grant{}, plain(err)
	}
	if address.ExternalIPAddress == [4]byte{} {
		return grant{}, errNotConnected
	}
	// This is seen through even if ctx ends, so that what it maps can be removed. It always suggests the
	// node's own port, which is where peers see it. A router renews whatever mapping there is, whichever is suggested.
	mapped, err := client.AddPortMappingWithDuration(strings.ToLower(n.transport()), int(n.port), int(n.port), lease)
	if err != nil {
		return grant{}, plain(err)
	}
	if mapped.InternalPort != n.port || mapped.MappedExternalPort == 0 || mapped.PortMappingLifetimeInSeconds == 0 {
		return grant{}, errOtherMapping
	}
	external := netip.AddrPortFrom(netip.AddrFrom4(address.ExternalIPAddress), mapped.MappedExternalPort)
	return grant{external, time.Duration(mapped.PortMappingLifetimeInSeconds) * time.Second}, nil
}

func (n *natPMP) remove(context.Context) error {
	_, err := n.client(farewell).AddPortMapping(strings.ToLower(n.transport()), int(n.port), 0, 0)
	return err
}

func (n *natPMP) client(timeout time.Duration) *natpmp.Client {
	return natpmp.NewClientWithLocalAndTimeout(n.gateway.AsSlice(), n.self.AsSlice(), timeout)
}

// await stops waiting for call when ctx ends, which the library cannot do.
func await[T any](ctx context.Context, call func() (*T, error)) (*T, error) {
	var result *T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
