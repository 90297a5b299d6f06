// Package api is a node's HTTP API: the documents that it exchanges, the Server
// that answers, and a Client. openapi.json describes it for others.
package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
)

// DefaultAddr is where the API is unless the user says otherwise.
const DefaultAddr = "127.0.0.1:7400"

// An Offer is the body of a request to provide. All of it is optional.
type Offer struct {
	Addresses  []string `json:"addresses,omitempty"`
	TTLSeconds *float64 `json:"ttl_seconds,omitempty"`
	Renew      *bool    `json:"renew,omitempty"`
}

// MaxBatch is how many keys one request may have.
const MaxBatch = 1000

// A Batch is the body of a request to provide or withdraw many keys in the
// background, or to hear how far that has come.
type Batch struct {
	Keys Keys `json:"keys"`
	Offer
	Withdraw bool `json:"withdraw,omitempty"`
}

// Keys are those of a request. A hybrid torrent's link there stands for both of its own.
type Keys []lanternway.Key

// UnmarshalJSON implements [json.Unmarshaler].
func (k *Keys) UnmarshalJSON(document []byte) error {
	var texts []string
	if err := json.Unmarshal(document, &texts); err != nil {
		return err
	}
	if len(texts) > MaxBatch {
		return invalid("a batch must have between 1 and %d keys", MaxBatch)
	}
	*k = nil
	for _, text := range texts {
		content, err := lanternway.ParseContent(text)
		if err != nil {
			return err
		}
		*k = append(*k, content.Keys...)
	}
	return nil
}

// Progress answers a request with a Batch.
type Progress struct {
	// Publications leaves out the keys that the node does not know.
	Publications []Publication `json:"publications"`
	Queued       int           `json:"queued"`
	// SecondsLeft estimates how long all that is queued will take. It is 0 if there is no telling.
	SecondsLeft int `json:"seconds_left,omitempty"`
}

// A Record is a [lanternway.Record] in JSON.
type Record struct {
	Owner     lanternway.PeerKey `json:"owner"`
	Seq       uint64             `json:"seq"`
	Renewal   uint64             `json:"renewal"`
	Expires   time.Time          `json:"expires"`
	Addresses []string           `json:"addresses"`
	// URLs has those of the addresses that are of web servers, as URLs.
	URLs []string `json:"urls,omitempty"`
	// Value is set for the unconfirmed record of a pointer.
	Value  *string `json:"value,omitempty"`
	Signed []byte  `json:"signed"`
	// Heartbeat is set if the addresses have its IPs.
	Heartbeat []byte   `json:"heartbeat,omitempty"`
	Online    Presence `json:"online,omitzero"`
	// Advice is the Obstacle and its cure in words.
	Reach    lanternway.Reach    `json:"reach,omitempty"`
	Obstacle lanternway.Obstacle `json:"obstacle,omitempty"`
	Advice   string              `json:"advice,omitempty"`
}

// A Presence is a [lanternway.Presence] in JSON: true, false or null, and left out if it was not asked for.
type Presence lanternway.Presence

var presences = map[Presence]string{Presence(lanternway.Online): "true", Presence(lanternway.Offline): "false"}

// MarshalJSON implements [json.Marshaler].
func (p Presence) MarshalJSON() ([]byte, error) { return []byte(cmp.Or(presences[p], "null")), nil }

// UnmarshalJSON implements [json.Unmarshaler].
func (p *Presence) UnmarshalJSON(text []byte) error {
	*p = Presence(lanternway.Unknown)
	for presence, word := range presences {
		if word == string(text) {
			*p = presence
		}
	}
	return nil
}

// Saved answers a publish.
type Saved struct {
	Key lanternway.Key `json:"key"`
	Record
	Receipts []Receipt `json:"receipts"`
	Report
}

// A Receipt is a [lanternway.Receipt] in JSON.
type Receipt struct {
	Peer      lanternway.PeerKey `json:"peer"`
	Signature []byte             `json:"signature"`
	// Lot is only in the file of --receipts.
	Lot []byte `json:"lot,omitempty"`
}

// Verify reports whether rc was signed for exactly the record in Record.Signed.
func (rc Receipt) Verify(network *lanternway.Network, signed []byte) bool {
	if len(rc.Signature) != 64 {
		return false
	}
	receipt := lanternway.Receipt{Peer: rc.Peer, Signature: [64]byte(rc.Signature), Lot: string(rc.Lot)}
	return receipt.Verify(network, signed)
}

// An Answer is what a lookup settled on.
type Answer struct {
	Records []Record `json:"records"`
	// Next is the cursor for more records, or empty if there are none.
	Next string `json:"next"`
	// Reason is set if the answer is short because the next page could not be settled.
	Reason lanternway.Reason `json:"reason,omitempty"`
	// Settled is always true. It tells an Answer from the early records before it.
	Settled bool `json:"settled"`
	Report
}

// Early is a record that a lookup streams before it has settled.
type Early struct {
	Record
	Settled bool `json:"settled"`
}

// A Report says how a lookup or a publish went, whether or not it succeeded.
type Report struct {
	// Cost is what the node had sent and received for the call when it ended.
	Cost Traffic `json:"cost"`
	// Attacked says that fake peers crowd around the key.
	Attacked bool `json:"attacked"`
	// ViaGateways says that public gateways were asked in place of the members.
	ViaGateways bool `json:"via_gateways,omitempty"`
	// Steps are set if a lookup was asked to explain itself.
	Steps []Step `json:"steps,omitempty"`
}

// Traffic counts datagrams, and their bytes with IP and UDP headers.
type Traffic struct {
	Packets uint64 `json:"packets"`
	Bytes   uint64 `json:"bytes"`
}

// A Step is a [lanternway.Step] in JSON.
type Step struct {
	Peer    lanternway.PeerKey `json:"peer"`
	Address string             `json:"address"`
	Path    int                `json:"path"`
	By      int                `json:"by"`
	AskedMS float64            `json:"asked_ms"`
	TookMS  float64            `json:"took_ms"`
	Named   int                `json:"named"`
	Outcome string             `json:"outcome"`
}

// Status is a [lanternway.Status] in JSON, with who and where the node is.
type Status struct {
	// Diagnosis is never empty. Its first finding says what part the node plays.
	Diagnosis []Finding `json:"diagnosis"`

	Peer    lanternway.PeerKey `json:"peer"`
	Version string             `json:"version"`
	// Bootstrap is what another node needs in order to join through this one.
	Bootstrap      string          `json:"bootstrap"`
	BootstrapPeers int             `json:"bootstrap_peers"`
	Network        string          `json:"network"`
	NetworkID      string          `json:"network_id"`
	Private        bool            `json:"private,omitempty"`
	Role           lanternway.Role `json:"role"`
	Listen         string          `json:"listen"`
	Interface      string          `json:"interface,omitempty"`
	Addresses      []string        `json:"addresses"`
	Mapping        *Mapping        `json:"mapping,omitempty"`
	UploadCapBytes int             `json:"upload_cap_bytes"`
	Contacts       int             `json:"contacts"`
	NetworkSize    int             `json:"network_size"`
	BehindRouters  int             `json:"behind_routers"`
	PortsNeeded    int             `json:"ports_needed"`
	Held           int             `json:"held"`
	HeldBytes      int             `json:"held_bytes"`
	Published      int             `json:"published"`
	Unsaved        int             `json:"unsaved"`
	Failed         int             `json:"failed"`
	Refusals       []Refusal       `json:"refusals"`
	Declined       uint64          `json:"declined"`
	Queued         int             `json:"queued"`
	SecondsLeft    int             `json:"seconds_left,omitempty"`
	Attacked       int             `json:"attacked"`
	Crowded        bool            `json:"crowded"`
	Overload       string          `json:"overload,omitempty"`
	DiskError      string          `json:"disk_error,omitempty"`
	Time           time.Time       `json:"time"`
	// ClockAheadSeconds is how far Time is ahead of most other peers' clocks.
	ClockAheadSeconds float64 `json:"clock_ahead_seconds"`
	UptimeSeconds     float64 `json:"uptime_seconds"`
	MemoryBytes       uint64  `json:"memory_bytes"`

	Sent            map[string]Traffic `json:"sent"`
	Received        Traffic            `json:"received"`
	Dropped         map[string]uint64  `json:"dropped"`
	Unsent          uint64             `json:"unsent"`
	PuzzleChecks    uint64             `json:"puzzle_checks"`
	SignatureChecks uint64             `json:"signature_checks"`
}

// A Mapping is the port that the router says it forwards, or why there is none.
type Mapping struct {
	Protocol string `json:"protocol,omitempty"`
	External string `json:"external,omitempty"`
	Error    string `json:"error,omitempty"`
}

// Published is a page of the list of what a node provides.
type Published struct {
	Publications []Publication `json:"publications"`
	Total        int           `json:"total"`
	// Next is the cursor for the next page of the library, if there is one.
	Next string `json:"next,omitempty"`
}

// A Publication is a [lanternway.Publication] in JSON.
type Publication struct {
	Key lanternway.Key `json:"key"`
	// Name is what the node's owner calls it. No peer is told.
	Name      string   `json:"name,omitempty"`
	Addresses []string `json:"addresses"`
	// URLs are as in a Record. Until the latest offer has reached its holders, they are that offer's.
	URLs []string `json:"urls,omitempty"`
	// Offer is what the user has offered, if anything. Announced says that a program has asked for it.
	Offer     *Offer `json:"offer,omitempty"`
	Announced bool   `json:"announced,omitempty"`
	// ClientPorts are those at which the BitTorrent clients listen that have announced it, or 0 where that is not known.
	// Only a Progress has them.
	ClientPorts []uint16 `json:"client_ports,omitempty"`
	// ForVisitors says that only the visitors of the node's public tracker have it.
	ForVisitors bool `json:"for_visitors,omitempty"`
	// Expires is zero until a version has been signed.
	Expires   time.Time `json:"expires,omitzero"`
	Renew     bool      `json:"renew"`
	Saved     bool      `json:"saved"`
	Withdrawn bool      `json:"withdrawn,omitempty"`
	Attacked  bool      `json:"attacked"`
	// Findable is as in a Problem.
	Findable bool `json:"findable,omitempty"`
	// Error is why the last publish failed, if it did.
	Error string `json:"error,omitempty"`
}

// Held is a page of the list of what a node holds for others.
type Held struct {
	Records []Record `json:"records"`
	Total   int      `json:"total"`
	Next    string   `json:"next,omitempty"`
}

// A Table is a node's routing table.
type Table struct {
	Contacts []Contact `json:"contacts"`
}

// A Contact is one entry of a Table.
type Contact struct {
	Peer    lanternway.PeerKey `json:"peer"`
	Address string             `json:"address"`
}

func recordFrom(r lanternway.Record) Record {
	return Record{
		Owner: r.Owner, Seq: r.Seq, Renewal: r.Renewal, Expires: r.Expires.UTC(),
		Signed: r.Signed, Heartbeat: r.Heartbeat, Online: Presence(r.Presence),
		Reach: r.Reach, Obstacle: r.Obstacle, Advice: r.Obstacle.Advice(),
		Addresses: each(r.Addresses, AddressText),
		URLs:      urlsAmong(r.Addresses),
	}
}

func answerFrom(a lanternway.Answer) Answer {
	return Answer{each(a.Records, recordFrom), a.Next, a.Reason, true, reportFrom(a)}
}

func reportFrom(a lanternway.Answer) Report {
	return Report{Traffic(a.Cost), a.Attacked, a.ViaGateways, each(a.Steps, stepFrom)}
}

// AddressText is a.String, but for a space in a path. The library writes that as a +, which by multiaddr's
// specification is itself.
func AddressText(a multiaddr.Multiaddr) string {
	server, path, hasPath := strings.Cut(a.String(), "/http-path/")
	if !hasPath {
		return server
	}
	return server + "/http-path/" + strings.ReplaceAll(path, "+", "%20")
}

func urlsAmong(addresses []multiaddr.Multiaddr) []string {
	return slices.DeleteFunc(each(addresses, lanternway.URLOf), func(url string) bool { return url == "" })
}

func publicationFrom(p lanternway.Publication) Publication {
	last := recordFrom(p.Record)
	pub := Publication{
		Key: p.Key, Name: p.Name, Addresses: last.Addresses, Expires: last.Expires, Renew: !p.Offer.Once,
		Saved: p.Saved, Withdrawn: p.Withdrawn, Attacked: p.Attacked,
	}
	pub.URLs, pub.Announced, pub.ForVisitors = last.URLs, p.Announced, p.ForVisitors
	if p.Owed {
		pub.URLs = urlsAmong(p.Offer.Addresses)
	}
	if own := p.Own; own != nil {
		pub.Offer = &Offer{each(own.Addresses, AddressText), new(own.Lifetime.Seconds()), new(!own.Once)}
	}
	if p.Err != nil {
		pub.Error, pub.Findable = p.Err.Error(), errors.Is(p.Err, lanternway.ErrFewHolders)
	}
	return pub
}

func receiptFrom(r lanternway.Receipt) Receipt {
	return Receipt{Peer: r.Peer, Signature: r.Signature[:]}
}

func stepFrom(s lanternway.Step) Step {
	return Step{
		Peer: s.Peer, Address: udpMultiaddr(s.Addr), Path: s.Path, By: s.By,
		AskedMS: milliseconds(s.Asked), TookMS: milliseconds(s.Took), Named: s.Named, Outcome: s.Outcome,
	}
}

func contactFrom(c lanternway.Contact) Contact {
	ip, _ := netip.ParseAddr(c.Host) // A routing table holds no host names.
	return Contact{c.Key, udpMultiaddr(netip.AddrPortFrom(ip, c.Port))}
}

func udpMultiaddr(addr netip.AddrPort) string {
	ip, version := addr.Addr().Unmap().WithZone(""), 6
	if ip.Is4() {
		version = 4
	}
	if addr.Port() == 0 { // A router that changes ports has none that could be dialled.
		return fmt.Sprintf("/ip%d/%v", version, ip)
	}
	return fmt.Sprintf("/ip%d/%v/udp/%d", version, ip, addr.Port())
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// each converts a list. It never returns nil, so that JSON has [] and not null.
func each[From, To any](from []From, convert func(From) To) []To {
	to := make([]To, len(from))
	for i, v := range from {
		to[i] = convert(v)
	}
	return to
}
