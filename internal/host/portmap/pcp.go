package portmap

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"
)

const (
	pcpPort, pcpVersion = 5351, 2
	// pcpMap is the opcode of a mapping, and pcpReply the bit that a reply adds to it.
	pcpMap, pcpReply = 1, 0x80
	protocolUDP      = 17
	protocolTCP      = 6
	// pcpMaxSize is the longest message, and pcpResend how soon a request is repeated.
	pcpMaxSize, pcpResend = 1100, time.Second
	// pcpLease is short because a router lets only the holder of a mapping's nonce renew it. A node
	// that was killed has lost that, and must wait for its old mapping to run out.
	pcpLease = 2 * time.Minute
)

// The layouts of RFC 6887, sections 7.1, 7.2 and 11.1.
type (
	pcpRequestHeader struct {
		Version, Opcode uint8
		_               [2]byte
		Lifetime        uint32
		Client          [16]byte
	}
	pcpReplyHeader struct {
		Version, Opcode, _, Result uint8
		Lifetime, Epoch            uint32
		_                          [12]byte
	}
	pcpMapping struct {
		Nonce                      [12]byte
		Protocol                   uint8
		_                          [3]byte
		InternalPort, ExternalPort uint16
		ExternalIP                 [16]byte
	}
)

// pcp speaks the Port Control Protocol. As in NAT-PMP, one request makes, checks and renews a mapping.
type pcp struct {
	route
	// wanted always suggests the node's own port, which is where peers see it.
	wanted pcpMapping
}

func newPCP(via route, port uint16) *pcp {
	p := &pcp{route: via, wanted: pcpMapping{
		Protocol:     protocolUDP,
		InternalPort: port,
		ExternalPort: port,
		ExternalIP:   netip.IPv4Unspecified().As16(),
	}}
	if via.tcp {
		p.wanted.Protocol = protocolTCP
	}
	rand.Read(p.wanted.Nonce[:])
	return p
}

func (*pcp) String() string { return "PCP" }

func (p *pcp) forward(ctx context.Context) (grant, error) {
	g, err := p.exchange(ctx, pcpLease, p.wanted)
	if err != nil {
		return grant{}, err
	}
	if ip := g.external.Addr(); !ip.Is4() || ip.IsUnspecified() {
		return grant{}, errNotConnected
	}
	if g.external.Port() == 0 || g.lifetime == 0 {
		return grant{}, errOtherMapping
	}
	return g, nil
}

func (p *pcp) remove(ctx context.Context) error {
	unwanted := p.wanted
	unwanted.ExternalPort = 0
	_, err := p.exchange(ctx, 0, unwanted)
	return err
}

// exchange repeats a request until the router answers it, or has had its time.
func (p *pcp) exchange(ctx context.Context, lifetime time.Duration, mapping pcpMapping) (grant, error) {
	request, err := binary.Append(nil, binary.BigEndian, struct {
		pcpRequestHeader
		pcpMapping
	}{
		pcpRequestHeader{Version: pcpVersion, Opcode: pcpMap, Lifetime: uint32(lifetime.Seconds()), Client: p.self.As16()},
		mapping,
	})
	if err != nil {
		return grant{}, err
	}
	server := net.UDPAddrFromAddrPort(netip.AddrPortFrom(p.gateway, pcpPort))
	conn, err := net.DialUDP("udp4", &net.UDPAddr{IP: p.self.AsSlice()}, server)
	if err != nil {
		return grant{}, plain(err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	for range patience / pcpResend {
		if _, err := conn.Write(request); err != nil {
			return grant{}, plain(err)
		}
		g, err := p.await(conn)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return g, plain(err)
		}
	}
	return grant{}, errNoAnswer
}

// await reads until the reply to our request has come, or it is time to repeat that.
func (p *pcp) await(conn net.Conn) (grant, error) {
	_ = conn.SetReadDeadline(time.Now().Add(pcpResend)) // If the socket is closed, Read says so.
	buf := make([]byte, pcpMaxSize)
	for {
		n, err := conn.Read(buf)
		if err != nil {
			return grant{}, err
		}
		if g, err := p.read(buf[:n]); !errors.Is(err, errOtherMapping) {
			return g, err
		}
	}
}

// read returns errOtherMapping for a datagram that is no reply to our request.
func (p *pcp) read(datagram []byte) (grant, error) {
	if len(datagram) > 0 && datagram[0] != pcpVersion {
		return grant{}, errors.New("it speaks another version")
	}
	var header pcpReplyHeader
	n, err := binary.Decode(datagram, binary.BigEndian, &header)
	if err != nil || header.Opcode != pcpReply|pcpMap {
		return grant{}, errOtherMapping
	}
	if header.Result != 0 {
		return grant{}, refusal(header.Result) // A refusal need not repeat the mapping.
	}
	var got pcpMapping
	if _, err := binary.Decode(datagram[n:], binary.BigEndian, &got); err != nil || !got.answers(p.wanted) {
		return grant{}, errOtherMapping
	}
	external := netip.AddrPortFrom(netip.AddrFrom16(got.ExternalIP).Unmap(), got.ExternalPort)
	return grant{external, time.Duration(header.Lifetime) * time.Second}, nil
}

func (m pcpMapping) answers(asked pcpMapping) bool {
	return m.Nonce == asked.Nonce && m.Protocol == asked.Protocol && m.InternalPort == asked.InternalPort
}
