package mdns

import (
	"net/netip"
	"strings"

	dns "golang.org/x/net/dns/dnsmessage"
)

const (
	service = "_lanternway._udp.local."
	// serviceTypes is the name under which a browser finds out which services a LAN has.
	serviceTypes = "_services._dns-sd._udp.local."
	// lifetime is how many seconds others may cache a record for.
	lifetime = 120

	typeNSEC dns.Type = 47
	// classFlag is the top bit of a class. In a record it has caches flush all others of that name and type.
	classFlag dns.Class = 1 << 15
)

// A record is one that the peer speaks for.
type record struct {
	name dns.Name
	kind dns.Type
	body dns.ResourceBody
	// extras are the records that whoever gets this one will want next (RFC 6763, section 12).
	extras []*record
}

// shared says whether other peers have records of the same name.
func (r *record) shared() bool { return r.kind == dns.TypePTR }

func (r *record) resource(ttl uint32) dns.Resource {
	header := dns.ResourceHeader{Name: r.name, Type: r.kind, Class: dns.ClassINET, TTL: ttl}
	return dns.Resource{Header: header, Body: r.body}
}

// is says whether a record in someone's message is this one.
func (r *record) is(other dns.Resource) bool {
	if r.kind != other.Header.Type || !sameName(r.name, other.Header.Name) {
		return false
	}
	return strings.EqualFold(r.body.GoString(), other.Body.GoString())
}

func sameName(a, b dns.Name) bool { return strings.EqualFold(a.String(), b.String()) }

// A zone is the peer's records on one LAN.
//
// Its own names come from its key, so nobody else has them, and RFC 6762 (section 8.1) lets it skip probing for them.
type zone struct {
	// pointer lists the peer among those of the service.
	pointer *record
	records []*record
	// denials say which types the peer's own names have, so that nobody waits for another (section 6.1).
	denials []*record
}

func newZone(cfg Config, ips []netip.Addr) *zone {
	label := cfg.Key.String()[:32] // A whole key is too long for one.
	instance := dns.MustNewName(label + "." + service)
	host := dns.MustNewName(label + ".local.")

	onlyIPv4 := denial(host, dns.TypeA)
	var addresses []*record
	for _, ip := range ips {
		addresses = append(addresses, &record{host, dns.TypeA, &dns.AResource{A: ip.As4()}, []*record{onlyIPv4}})
	}
	srv := &record{instance, dns.TypeSRV, &dns.SRVResource{Target: host, Port: cfg.Listen.Port()}, addresses}
	fields := []string{"network=" + cfg.Network.String(), "peer=" + cfg.Key.String()}
	txt := &record{instance, dns.TypeTXT, &dns.TXTResource{TXT: fields}, nil}
	pointer := &record{dns.MustNewName(service), dns.TypePTR, &dns.PTRResource{PTR: instance}, []*record{srv, txt}}
	listing := &record{dns.MustNewName(serviceTypes), dns.TypePTR, &dns.PTRResource{PTR: pointer.name}, nil}
	return &zone{
		pointer: pointer,
		records: append([]*record{listing, pointer, srv, txt}, addresses...),
		denials: []*record{onlyIPv4, denial(instance, dns.TypeTXT, dns.TypeSRV)},
	}
}

// own returns the records that go when this peer does. The first, which lists the service, is other peers' too.
func (z *zone) own() []*record { return z.records[1:] }

// denial makes the NSEC record for a name that has only the given types, in ascending order.
func denial(name dns.Name, kinds ...dns.Type) *record {
	var data []byte
	for label := range strings.SplitSeq(name.String(), ".") { // The last is the empty one that ends a name.
		data = append(append(data, byte(len(label))), label...)
	}
	bitmap := make([]byte, kinds[len(kinds)-1]/8+1)
	for _, kind := range kinds {
		bitmap[kind/8] |= 0x80 >> (kind % 8)
	}
	data = append(append(data, 0, byte(len(bitmap))), bitmap...)
	return &record{name, typeNSEC, &dns.UnknownResource{Type: typeNSEC, Data: data}, nil}
}

// answers returns what the zone has to say to a question.
func (z *zone) answers(q dns.Question) (found []*record) {
	if class := q.Class &^ classFlag; class != dns.ClassINET && class != dns.ClassANY {
		return nil
	}
	for _, r := range z.records {
		if sameName(r.name, q.Name) && (q.Type == r.kind || q.Type == dns.TypeALL) {
			found = append(found, r)
		}
	}
	for _, r := range z.denials {
		if len(found) == 0 && sameName(r.name, q.Name) {
			found = append(found, r)
		}
	}
	return found
}
