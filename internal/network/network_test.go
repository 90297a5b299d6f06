package network

import (
	"net/netip"
	"testing"
)

func TestAllows(t *testing.T) {
	for addr, want := range map[string]struct{ public, private bool }{
		"192.0.2.1:7500":             {true, true},
		"[2001:db8::1]:7500":         {true, true},
		"192.168.1.1:7500":           {false, true},
		"100.64.0.1:7500":            {false, true},
		"127.0.0.1:7500":             {false, true},
		"[fd00::1]:7500":             {false, true},
		"[fec0::1]:7500":             {false, true},
		"[64:ff9b:1::c0a8:101]:7500": {false, true},
		"[2002:c0a8:101::1]:7500":    {false, true},
		"192.0.0.2:7500":             {false, true},
		"240.0.0.1:7500":             {false, true},
		"[2001:0:c0a8:101::1]:7500":  {false, true},
		"0.1.2.3:7500":               {false, true},
		"192.0.2.1:0":                {},
		"0.0.0.0:7500":               {},
		"224.0.0.251:5353":           {},
		"255.255.255.255:7500":       {},
		"169.254.169.254:80":         {},
	} {
		a := netip.MustParseAddrPort(addr)
		if (Rules{}).Allows(a) != want.public || (Rules{Private: true}).Allows(a) != want.private {
			t.Errorf("%s: want %+v", addr, want)
		}
	}
}

func TestSubnetOf(t *testing.T) {
	of := func(s string) Subnet { return SubnetOf(netip.MustParseAddr(s)) }
	if of("192.0.2.1") != of("192.0.2.200") || of("192.0.2.1") == of("192.0.3.1") ||
		of("2001:db8:1:2::1") != of("2001:db8:1:3::9") || of("2001:db8:1::1") == of("2001:db8:2::1") {
		t.Error("subnets are not /24 and /48")
	}
}
