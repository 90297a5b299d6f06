package mdns

import (
	"net/netip"
	"strings"

	dns "golang.org/x/net/dns/dnsmessage"

	"github.com/lanternway/lanternway/internal/identity"
)

const (
	service = "_lanternway._udp.local."
	// lifetime is how many seconds others may cache an announcement for.
	lifetime = 120
)

// A message is what matters of a datagram: that it asks for peers, or whom it announces.
type message struct {
	asks    bool
	network string
	key     identity.Key
	port    uint16
}

func question() []byte {
	return pack(dns.Message{Questions: []dns.Question{{Name: dns.MustNewName(service), Type: dns.TypePTR, Class: dns.ClassINET}}})
}

func announcement(cfg Config, ip netip.Addr) []byte {
	label := cfg.Key.String()[:32] // A whole key is too long for one.
	instance, host := dns.MustNewName(label+"."+service), dns.MustNewName(label+".local.")
	record := func(name dns.Name, body dns.ResourceBody) dns.Resource {
		return dns.Resource{Header: dns.ResourceHeader{Name: name, Class: dns.ClassINET, TTL: lifetime}, Body: body}
	}
	return pack(dns.Message{Header: dns.Header{Response: true, Authoritative: true}, Answers: []dns.Resource{
		record(dns.MustNewName(service), &dns.PTRResource{PTR: instance}),
		record(instance, &dns.SRVResource{Target: host, Port: cfg.Listen.Port()}),
		record(instance, &dns.TXTResource{TXT: []string{"network=" + cfg.Network.String(), "peer=" + cfg.Key.String()}}),
		record(host, &dns.AResource{A: ip.As4()}),
	}})
}

func pack(m dns.Message) []byte {
	b, _ := m.Pack() // Its names and texts have fixed lengths, which fit.
	return b
}

// parse goes record by record, since a datagram may claim to have any number.
func parse(datagram []byte) (m message) {
	var p dns.Parser
	header, err := p.Start(datagram)
	for err == nil {
		var q dns.Question
		q, err = p.Question()
		m.asks = m.asks || err == nil && !header.Response && strings.EqualFold(q.Name.String(), service)
	}
	for header.Response {
		r, err := p.Answer()
		if err != nil {
			break
		}
		if strings.HasSuffix(r.Header.Name.String(), service) {
			m.read(r.Body)
		}
	}
	return m
}

func (m *message) read(body dns.ResourceBody) {
	switch body := body.(type) {
	case *dns.SRVResource:
		m.port = body.Port
	case *dns.TXTResource:
		fields := map[string]string{}
		for _, text := range body.TXT {
			name, value, _ := strings.Cut(text, "=")
			fields[name] = value
		}
		if key, err := identity.ParseKey(fields["peer"]); err == nil {
			m.network, m.key = fields["network"], key
		}
	}
}
