package proof

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/multiformats/go-multiaddr"
)

var errShort = errors.New("a claim is cut short")

// addressesIn reads the IPs and the claims at the end of a record, and returns the addresses that follow from them.
func addressesIn(flags byte, rest []byte) (addresses []string, err error) {
	in := bytes.NewBuffer(rest)
	var own []netip.AddrPort
	for i, size := range []int{4, 16} {
		if flags&(4<<i) == 0 {
			continue
		}
		field := in.Next(size + 2)
		if len(field) < size+2 {
			return nil, errShort
		}
		ip, _ := netip.AddrFromSlice(field[:size])
		own = append(own, netip.AddrPortFrom(ip, binary.BigEndian.Uint16(field[size:])))
	}
	for in.Len() > 0 {
		if ended := in.Next(1 + 6)[0]&0xf == 0; ended {
			continue
		}
		templates, err := templatesIn(in)
		if err != nil {
			return nil, err
		}
		for _, a := range fill(templates, own) {
			if !slices.Contains(addresses, a) {
				addresses = append(addresses, a)
			}
		}
	}
	return addresses, nil
}

func templatesIn(in *bytes.Buffer) (templates []string, err error) {
	head := in.Next(6 + 1)
	if len(head) < 6+1 {
		return nil, errShort
	}
	var last []byte
	for range head[6] {
		sizes := in.Next(2)
		if len(sizes) < 2 || int(sizes[0]) > in.Len() || int(sizes[1]) > len(last) {
			return nil, errShort
		}
		last = slices.Concat(in.Next(int(sizes[0])), last[len(last)-int(sizes[1]):])
		address, err := multiaddr.NewMultiaddrBytes(last)
		if err != nil {
			return nil, err
		}
		templates = append(templates, address.String())
	}
	return templates, nil
}

func fill(templates []string, own []netip.AddrPort) (filled []string) {
	ips := map[string]string{"/ip4/0.0.0.0/": "", "/ip6/::/": ""}
	for _, a := range own {
		blank := "/ip4/0.0.0.0/"
		if a.Addr().Is6() {
			blank = "/ip6/::/"
		}
		ips[blank] = blank[:len("/ip4/")] + a.Addr().String() + "/"
		if len(templates) == 0 {
			filled = append(filled, strings.TrimSuffix(fmt.Sprint(ips[blank], "udp/", a.Port()), "/udp/0"))
		}
	}
	for _, t := range templates {
		for blank, ip := range ips {
			if rest, isBlank := strings.CutPrefix(t, blank); isBlank {
				t = ip + rest
			}
		}
		if strings.HasPrefix(t, "/") { // Otherwise it needs an IP that the owner lacks.
			filled = append(filled, t)
		}
	}
	return filled
}
