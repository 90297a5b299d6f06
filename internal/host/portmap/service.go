package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/huin/goupnp/soap"
)

// A service is one of a UPnP router's connections to the internet.
type service struct {
	via     route
	kind    string
	control url.URL
}

// A prospect is how likely strangers are to come in by a connection. The lowest is the best.
type prospect int

const (
	onInternet prospect = iota
	behindNAT
	unused
)

// carrierNAT is where providers put their customers' routers behind a NAT of their own (RFC 6598).
var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

// sortByProspect is needed because a router also lists connections that it does not use, or uses for television, and
// may map a port on any of them.
func sortByProspect(ctx context.Context, services []*service) {
	if len(services) == 1 {
		return
	}
	prospects := map[*service]prospect{}
	for _, s := range services {
		prospects[s] = s.prospect(ctx)
	}
	slices.SortStableFunc(services, func(a, b *service) int { return cmp.Compare(prospects[a], prospects[b]) })
}

func (s *service) prospect(ctx context.Context) prospect {
	ip, err := s.externalIP(ctx)
	switch {
	case err != nil || s.saysItIsDown(ctx):
		return unused
	case !ip.IsGlobalUnicast() || ip.IsPrivate() || carrierNAT.Contains(ip):
		return behindNAT
	}
	return onInternet
}

func (s *service) saysItIsDown(ctx context.Context) bool {
	var info struct{ NewConnectionStatus string }
	err := s.call(ctx, "GetStatusInfo", nil, &info)
	return err == nil && !slices.Contains([]string{"", "Connected", "Up"}, strings.TrimSpace(info.NewConnectionStatus))
}

func (s *service) externalIP(ctx context.Context) (netip.Addr, error) {
	var outside struct{ NewExternalIPAddress string }
	if err := s.call(ctx, "GetExternalIPAddress", nil, &outside); err != nil {
		return netip.Addr{}, err
	}
	ip, err := netip.ParseAddr(strings.TrimSpace(outside.NewExternalIPAddress))
	if err != nil || !ip.Is4() || ip.IsUnspecified() {
		return netip.Addr{}, errNotConnected
	}
	return ip, nil
}

func (s *service) call(ctx context.Context, action string, in, out any) error {
	if in == nil {
		in = &struct{}{}
	}
	client := soap.SOAPClient{EndpointURL: s.control, HTTPClient: *s.via.http()}
	err := client.PerformActionCtx(ctx, s.kind, action, in, out)
	if fault, ok := errors.AsType[*soap.SOAPFaultError](err); ok {
		return refusal(fault.Detail.UPnPError.Errorcode)
	}
	if err != nil {
		return fmt.Errorf("no proper answer to %s", action)
	}
	return nil
}
