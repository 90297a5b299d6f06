package ledger

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// Downloading marks the record of a member that does not have the whole content yet. Readers use only addresses, so
// it is one: /dns/downloading.invalid, under a domain that is reserved never to lead anywhere (RFC 2606).
var Downloading = append([]byte{0x35, 19}, "downloading.invalid"...)

// A Permit says whether the leases of one source may be published.
type Permit uint8

// The permits.
const (
	// Undecided leases cause nothing to be signed. They are left out of what is, unless readers get them already.
	Undecided Permit = iota
	// Suspended leases are kept, and count as no offer.
	Suspended
	Permitted
)

// A Setting is all that a row's next version depends on beside the row.
type Setting struct {
	Now time.Time
	// Ahead is how far that is ahead of its peers' time.
	Ahead time.Duration
	// IPs are zero while the owner does not know its address.
	IPs record.IPs
	// Actual, if set, is where the owner is. IPs are older ones while it keeps that from readers.
	Actual record.IPs
	// MayBeAt, if set, reports whether the owner may still have an IP in a version in which it knows of none.
	MayBeAt     func(netip.Addr) bool
	MaxLifetime time.Duration
	// Confirmed says that no holder has an offer of the user's that the row lacks, not even beyond a partition.
	Confirmed bool
	// CopiedAt is set while the row may be from a backup, and holders who have not been heard may have a later word.
	// It has all words until then.
	CopiedAt time.Time
	// ConfirmedFrom is the date, by its peers' time, before which no holder can confirm a version, or zero.
	ConfirmedFrom time.Time
	// Permit is asked about each source that is not empty.
	Permit func(source string) Permit
}

// Behind returns how slow the owner's clock is by its peers' time, or 0 if it is not.
func (s Setting) Behind() time.Duration { return max(-s.Ahead, 0) }

// EndOf returns when a lifetime that begins now is over, both for the owner and for its readers.
func (s Setting) EndOf(lifetime time.Duration) time.Time { return s.Now.Add(s.Behind() + lifetime) }

// IPsFor returns those by which to judge whether a version is still true. An address that is merely unknown is most
// likely what it was. It is not signed again, since the owner may by now have a reason to hide it.
func (s Setting) IPsFor(version record.Record) record.IPs {
	if s.IPs == (record.IPs{}) {
		return version.IPs()
	}
	ips := s.IPs
	for v, signed := range version.IPs() {
		unknown := signed.IsValid() && !ips[v].IsValid()
		if unknown && s.MayBeAt != nil && s.MayBeAt(signed.Addr()) {
			ips[v] = signed
		}
	}
	return ips
}

// PermitOf returns whether the leases of any source may be published.
func (s Setting) PermitOf(source string) Permit {
	switch {
	case source == "":
		return Permitted
	case source == setAside:
		return Suspended
	case strings.HasPrefix(source, learnedAt) && source != Unplaced:
		return learnedPermit(source, cmp.Or(s.Actual, s.IPs))
	}
	return s.Permit(source)
}

// counts reports whether a writer's offer belongs in a version that is signed now.
func (r *Row) counts(writer record.Writer, o Offer, s Setting) bool {
	if !o.Live(s.Now) {
		return false
	}
	permit := s.PermitOf(o.Source)
	return permit == Permitted || (permit == Undecided && r.showsAt(s.IPs, writer, o))
}

// showsAt reports whether the version has a lease, and names no other IPs than those given. Another version with that
// lease then tells readers nothing new.
func (r *Row) showsAt(ips record.IPs, writer record.Writer, o Offer) bool {
	if !slices.Contains(r.Shows, o.Source) || r.Version.IsZero() || r.Version.Withdrawn() {
		return false
	}
	for v, told := range r.Version.IPs() {
		if told.IsValid() && ips[v].IsValid() && told.Addr() != ips[v].Addr() {
			return false
		}
	}
	return slices.ContainsFunc(r.Version.Claims(), func(c record.Claim) bool {
		isIn := func(a []byte) bool { return hasAddress(c.Addresses, a) }
		return c.Writer == writer && !c.Ended() && (len(o.Addresses) == 0 || slices.ContainsFunc(o.Addresses, isIn))
	})
}

// Offers yields those that belong in a version that is signed now, the user's first.
func (r *Row) Offers(s Setting) func(yield func(record.Writer, Offer) bool) {
	return func(yield func(record.Writer, Offer) bool) {
		for _, w := range r.Words {
			for _, o := range w.Offers {
				if r.counts(w.Writer, o, s) && !yield(w.Writer, o) {
					return
				}
			}
		}
	}
}

// Stands reports whether r offers anything.
func (r *Row) Stands(s Setting) bool {
	for range r.Offers(s) {
		return true
	}
	return false
}

// Exposed reports whether readers may be getting a lease that is not permitted.
func (r *Row) Exposed(s Setting) bool {
	forbidden := func(source string) bool { return s.PermitOf(source) != Permitted }
	return s.Now.UnixMilli() < r.Ends && slices.ContainsFunc(r.Shows, forbidden)
}

// showsSuspended reports whether they may be getting one that is to be withdrawn.
func (r *Row) showsSuspended(s Setting) bool {
	suspended := func(source string) bool { return s.PermitOf(source) == Suspended }
	return s.Now.UnixMilli() < r.Ends && slices.ContainsFunc(r.Shows, suspended)
}

// HasUnshown reports whether r has a lease from a source that readers are not getting yet.
func (r *Row) HasUnshown() bool {
	for o := range r.leases {
		if o.Source != "" && !slices.Contains(r.Shows, o.Source) {
			return true
		}
	}
	return false
}

// Waits reports whether any of r's leases is undecided.
func (r *Row) Waits(s Setting) bool {
	for o := range r.leases {
		if o.Live(s.Now) && s.PermitOf(o.Source) == Undecided {
			return true
		}
	}
	return false
}

// Claims returns r's words as a version that is signed now has them. The user's addresses come first and whole, and
// then as many of the router's as fit. The tracker's come last, since a stranger may be behind those.
func (r *Row) Claims(s Setting) []record.Claim {
	claims := make([]record.Claim, len(r.Words))
	for i, w := range r.Words {
		claims[i] = record.Claim{Writer: w.Writer, Edit: w.Edit}
	}
	for i, w := range r.Words {
		if len(w.Offers) > 1 {
			r.addEqualShares(claims, i, w.Offers, s)
		}
		for _, o := range w.Offers {
			if !r.counts(w.Writer, o, s) {
				continue
			}
			before := claims[i]
			claims[i] = extended(claims[i], o, s)
			if w.Writer == record.User {
				claims[i].Addresses = o.Addresses
			} else if len(o.Addresses) > 0 && addWhatFits(claims, i, o.Addresses) == 0 {
				claims[i] = before
			}
		}
		if isForTorrents(w.Writer) && !claims[i].Ended() && r.isPartial(s) {
			addWhatFits(claims, i, [][]byte{Downloading})
		}
	}
	return claims
}

// extended returns c as lasting as long as o does.
func extended(c record.Claim, o Offer, s Setting) record.Claim {
	until := time.UnixMilli(o.Until)
	if o.Until == 0 {
		until = time.UnixMilli(s.EndOf(o.Lifetime).UnixMilli())
	}
	if o.Renew {
		c.Lifetime = o.Lifetime
	} else if until.After(c.Until) {
		c.Until = until
	}
	return c
}

// addEqualShares gives one of the claims the first addresses of each offer, as many as there is room for with all
// treated alike. So no program's lesser addresses keep another program out of the record.
func (r *Row) addEqualShares(claims []record.Claim, i int, offers []Offer, s Setting) {
	trial := slices.Clone(claims)
	for share, more := 1, true; more; share++ {
		trial[i].Addresses, more = nil, false
		for _, o := range offers {
			if !r.counts(claims[i].Writer, o, s) {
				continue
			}
			trial[i], more = extended(trial[i], o, s), more || len(o.Addresses) > share
			for _, a := range o.Addresses[:min(share, len(o.Addresses))] {
				if !hasAddress(trial[i].Addresses, a) {
					trial[i].Addresses = append(trial[i].Addresses, a)
				}
			}
		}
		if (record.Draft{Claims: trial}).Check() != nil {
			return
		}
		claims[i].Addresses = trial[i].Addresses
	}
}

// addWhatFits adds addresses to one of the claims, and returns how many of them it then has.
func addWhatFits(claims []record.Claim, i int, addresses [][]byte) (has int) {
	addresses = addresses[:min(len(addresses), math.MaxUint8)] // No claim has more.
	// Mostly all fit, and one check is enough.
	had := claims[i].Addresses
	claims[i].Addresses = slices.Grow(slices.Clip(had), len(addresses))
	for _, a := range addresses {
		if !hasAddress(claims[i].Addresses, a) {
			claims[i].Addresses = append(claims[i].Addresses, a)
		}
	}
	if (record.Draft{Claims: claims}).Check() == nil {
		return len(addresses)
	}
	claims[i].Addresses = had
	for _, a := range addresses {
		if before := claims[i].Addresses; !hasAddress(before, a) {
			claims[i].Addresses = append(slices.Clip(before), a)
			if (record.Draft{Claims: claims}).Check() != nil {
				claims[i].Addresses = before
				continue
			}
		}
		has++
	}
	return has
}

func isForTorrents(w record.Writer) bool { return w == record.Tracker || w == record.Visitors }

// isPartial reports whether none of the trackers' clients has all of the content, and the user has named no other.
func (r *Row) isPartial(s Setting) bool {
	for writer, o := range r.Offers(s) {
		seeds := isForTorrents(writer) && !o.Partial
		if seeds || (writer == record.User && len(o.Addresses) > 0) {
			return false
		}
	}
	return true
}
