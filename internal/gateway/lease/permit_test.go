package lease

import (
	"errors"
	"net/netip"
	"testing"
	"time"
)

func fromSource(port, source string) Lease {
	l := onPort(port)
	l.Source = source
	return l
}

func publicIPs(node *slowNode) (ips []netip.Addr) {
	for _, at := range node.Status().Addresses {
		ips = append(ips, at.Addr())
	}
	return ips
}

func TestASuspendedLeaseIsWithdrawnAndComesBackWithoutItsProgram(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Permit("vpn", publicIPs(node))
		table.Hold(key(0), fromSource("1", "vpn"))
		node.settles(t, "[/ip4/0.0.0.0/tcp/1] true")
		table.Suspend("vpn")
		node.settles(t, "nothing")
		table.Hold(key(0), onPort("2"))
		node.settles(t, "[/ip4/0.0.0.0/tcp/2] true")
		table.Permit("vpn", publicIPs(node))
		node.settles(t, "[/ip4/0.0.0.0/tcp/1 /ip4/0.0.0.0/tcp/2] true")
	})
}

func TestNothingIsSentForALeaseThatIsSuspendedOrUndecided(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Suspend("vpn")
		table.Permit("moved", []netip.Addr{netip.MustParseAddr("203.0.113.9")})
		outcome, _, _ := table.Hold(key(0), fromSource("1", "vpn"))
		table.Hold(key(1), fromSource("1", "moved"))
		table.Hold(key(2), fromSource("1", "unheard of"))
		if err := outcome.Wait(t.Context()); !errors.Is(err, ErrSuspended) {
			t.Errorf("the outcome is %v", err)
		}
		node.expect(t, time.Minute)
		if got := table.Sources(); len(got) != 3 {
			t.Errorf("the sources are %v", got)
		}
	})
}

func TestAWithdrawalByHandEndsASuspendedLease(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Suspend("vpn")
		table.Hold(key(0), fromSource("1", "vpn"))
		table.Withdraw(t.Context(), key(0))
		table.Permit("vpn", publicIPs(node))
		node.settles(t, "nothing")
	})
}

func TestANodeThatRestartsOutsideItsVPNRenewsNoBoundLease(t *testing.T) {
	story(t, func(t *testing.T, node *slowNode, table *Table) {
		table.Permit("vpn", publicIPs(node))
		table.Provide(t.Context(), key(0), atServer())
		table.Hold(key(0), fromSource("1", "vpn"))
		node.settles(t, "["+server+" /ip4/0.0.0.0/tcp/1] false")
		table = crash(t, node, table)
		table.Suspend("vpn")
		node.settles(t, "["+server+"] false")
	})
}
