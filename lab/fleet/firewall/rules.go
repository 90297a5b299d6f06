//go:build linux

package firewall

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"
	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/lab/plan"
)

// A clause is a part of a rule, in the kernel's own instructions. The comments give each as nft would write it.
type clause = []expr.Any

// An end is where a packet's headers hold the address and the port of one of its ends.
type end struct{ ipAt, portAt uint32 }

var source, destination = end{12, 0}, end{16, 2}

// Keys are made of fields of four bytes each, and are put together in the registers from this one on.
const register = unix.NFT_REG32_00

var (
	addressType = nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetService)
	pairType    = nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetService, nftables.TypeIPAddr, nftables.TypeInetService)
	classesType = nftables.MustConcatSetType(nftables.TypeInetService, nftables.TypeInetService)
)

func key(addr netip.AddrPort) []byte { return append(addr.Addr().AsSlice(), portKey(addr.Port())...) }
func portKey(port uint16) []byte     { return []byte{byte(port >> 8), byte(port), 0, 0} }

var (
	accept = clause{&expr.Verdict{Kind: expr.VerdictAccept}}
	drop   = clause{&expr.Counter{}, &expr.Verdict{Kind: expr.VerdictDrop}}
	isUDP  = clause{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: register},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: []byte{unix.IPPROTO_UDP}},
	}
)

// copyMark marks a packet that has been through the rules already.
var copyMark = []byte("lant")

var (
	// isCopy is `meta mark == copyMark`.
	isCopy = clause{
		&expr.Meta{Key: expr.MetaKeyMARK, Register: register},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: copyMark},
	}
	// replaceByCopy is `meta mark set copyMark dup to ip daddr drop`.
	replaceByCopy = clause{
		&expr.Immediate{Register: register, Data: copyMark},
		&expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: register},
		&expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: destination.ipAt, Len: 4},
		&expr.Dup{RegAddr: register},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}
)

// in is `ip saddr . udp sport @set`, for the given ends.
func in(set *nftables.Set, ends ...end) clause {
	return append(load(ends), &expr.Lookup{SourceRegister: register, SetName: set.Name})
}

// notIn is `ip saddr . udp sport != @set`.
func notIn(set *nftables.Set, ends ...end) clause {
	return append(load(ends), &expr.Lookup{SourceRegister: register, SetName: set.Name, Invert: true})
}

// remember is `update @set { ip saddr . udp sport }`.
func remember(set *nftables.Set, ends ...end) clause {
	return append(load(ends), &expr.Dynset{SrcRegKey: register, SetName: set.Name, Operation: unix.NFT_DYNSET_OP_UPDATE})
}

// classesIn is `udp sport & 1023 . udp dport & 1023 @set`.
func classesIn(set *nftables.Set) clause {
	class := func(e end, to uint32) clause {
		return clause{e.loadPort(to), &expr.Bitwise{
			SourceRegister: to, DestRegister: to, Len: 2, Mask: portKey(plan.Classes - 1)[:2], Xor: []byte{0, 0},
		}}
	}
	return slices.Concat(class(source, register), class(destination, register+1),
		clause{&expr.Lookup{SourceRegister: register, SetName: set.Name}})
}

// byChance is `numgen random mod 1000000 < share*1000000`.
func byChance(share float64) clause {
	const million = 1e6
	return clause{
		&expr.Numgen{Register: register, Type: unix.NFT_NG_RANDOM, Modulus: million},
		// The kernel compares bytes, so the number must be big-endian.
		&expr.Byteorder{SourceRegister: register, DestRegister: register, Op: expr.ByteorderHton, Len: 4, Size: 4},
		&expr.Cmp{Op: expr.CmpOpLt, Register: register, Data: binary.BigEndian.AppendUint32(nil, uint32(math.Round(share*million)))},
	}
}

// rewrite replaces an end that the map has with the one that it gives, and mends the checksums.
func rewrite(e end, by *nftables.Set) clause {
	const ipChecksumAt, udpChecksumAt = 10, 6
	return append(load([]end{e}),
		&expr.Lookup{SourceRegister: register, SetName: by.Name, DestRegister: register, IsDestRegSet: true},
		&expr.Payload{
			OperationType: expr.PayloadWrite, SourceRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: e.ipAt, Len: 4,
			CsumType: expr.CsumTypeInet, CsumOffset: ipChecksumAt, CsumFlags: unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR,
		},
		&expr.Payload{
			OperationType: expr.PayloadWrite, SourceRegister: register + 1, Base: expr.PayloadBaseTransportHeader, Offset: e.portAt, Len: 2,
			CsumType: expr.CsumTypeInet, CsumOffset: udpChecksumAt,
		})
}

// enqueue is iptables' `-j NFQUEUE --queue-balance`, which more kernels have than nftables' own `queue`.
func enqueue(first, count int) clause {
	info := make(xt.Unknown, 8)
	binary.NativeEndian.PutUint16(info, uint16(first))
	binary.NativeEndian.PutUint16(info[2:], uint16(count))
	return clause{&expr.Target{Name: "NFQUEUE", Rev: 3, Info: &info}}
}

func load(ends []end) (c clause) {
	for i, e := range ends {
		to := register + 2*uint32(i)
		c = append(c, &expr.Payload{DestRegister: to, Base: expr.PayloadBaseNetworkHeader, Offset: e.ipAt, Len: 4}, e.loadPort(to+1))
	}
	return c
}

func (e end) loadPort(to uint32) expr.Any {
	return &expr.Payload{DestRegister: to, Base: expr.PayloadBaseTransportHeader, Offset: e.portAt, Len: 2}
}
