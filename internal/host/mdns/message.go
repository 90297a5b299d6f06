package mdns

import (
	"errors"
	"slices"
	"strings"

	dns "golang.org/x/net/dns/dnsmessage"

	"github.com/lanternway/lanternway/internal/identity"
)

// A message is the part of a datagram that can be read and may concern us.
type message struct {
	dns.Header
	questions []dns.Question
	// records are a response's answers and additional records, or those that the sender of a query knows already.
	records []dns.Resource
}

// parse goes item by item, since a datagram may claim to have any number. It skips those that it cannot read, such
// as other services' names with a dot in a label, which are legal here and which the library refuses.
func parse(datagram []byte) (m message, ok bool) {
	var p dns.Parser
	header, err := p.Start(datagram)
	if err != nil || header.OpCode != 0 || header.RCode != 0 {
		return m, false
	}
	m.Header = header
	for {
		q, err := p.Question()
		if err == nil {
			m.questions = append(m.questions, q)
		} else if errors.Is(err, dns.ErrSectionDone) || p.SkipQuestion() != nil {
			break
		}
	}
	m.readSection(&p, p.AnswerHeader, p.SkipAnswer)
	if m.Response && p.SkipAllAuthorities() == nil {
		m.readSection(&p, p.AdditionalHeader, p.SkipAdditional)
	}
	return m, true
}

func (m *message) readSection(p *dns.Parser, next func() (dns.ResourceHeader, error), skip func() error) {
	for {
		header, err := next()
		if errors.Is(err, dns.ErrSectionDone) {
			return
		}
		var body dns.ResourceBody
		if err == nil {
			body, err = readBody(p, header.Type)
		}
		if err == nil {
			m.records = append(m.records, dns.Resource{Header: header, Body: body})
		} else if skip() != nil {
			return
		}
	}
}

func readBody(p *dns.Parser, kind dns.Type) (dns.ResourceBody, error) {
	switch kind {
	case dns.TypeA:
		body, err := p.AResource()
		return &body, err
	case dns.TypePTR:
		body, err := p.PTRResource()
		return &body, err
	case dns.TypeSRV:
		body, err := p.SRVResource()
		return &body, err
	case dns.TypeTXT:
		body, err := p.TXTResource()
		return &body, err
	}
	return nil, errors.ErrUnsupported
}

// A peer is an instance of the service.
type peer struct {
	network string
	key     identity.Key
	port    uint16
}

// peers returns those that a response announces, and not those that it takes leave of.
func (m message) peers() (peers []peer) {
	ports := map[string]uint16{}
	for _, r := range m.records {
		if srv, ok := r.Body.(*dns.SRVResource); ok && r.Header.TTL > 0 {
			ports[strings.ToLower(r.Header.Name.String())] = srv.Port
		}
	}
	for _, r := range m.records {
		name := strings.ToLower(r.Header.Name.String())
		txt, ok := r.Body.(*dns.TXTResource)
		if !ok || !strings.HasSuffix(name, "."+service) || ports[name] == 0 {
			continue
		}
		if key, err := identity.ParseKey(field(txt, "peer")); err == nil {
			peers = append(peers, peer{field(txt, "network"), key, ports[name]})
		}
	}
	return peers
}

// field returns the first value of a name, whatever its case (RFC 6763, section 6.4).
func field(txt *dns.TXTResource, name string) string {
	for _, text := range txt.TXT {
		if key, value, _ := strings.Cut(text, "="); strings.EqualFold(key, name) {
			return value
		}
	}
	return ""
}

// response has the answers, and then what follows from them, each record once.
func response(answers []*record, as func(*record) dns.Resource) dns.Message {
	m := dns.Message{Header: dns.Header{Response: true, Authoritative: true}}
	all := slices.Clone(answers)
	for i := 0; i < len(all); i++ {
		if i < len(answers) {
			m.Answers = append(m.Answers, as(all[i]))
		} else {
			m.Additionals = append(m.Additionals, as(all[i]))
		}
		for _, extra := range all[i].extras {
			if !slices.Contains(all, extra) {
				all = append(all, extra)
			}
		}
	}
	return m
}

func pack(m dns.Message) []byte {
	b, _ := m.Pack() // Its names are ours, or have just been read.
	return b
}
