//go:build !linux

package egress

// Only Linux is asked about routes. Elsewhere no socket is seen either, so every program needs the user's word.

func (*hostSystem) route(links, packet) route { return route{} }

func (*hostSystem) rules() rules { return rules{} }

func (*hostSystem) gateways() []int { return nil }

func (*hostSystem) mark(source, []markMatch) (uint32, bool) { return 0, true }
