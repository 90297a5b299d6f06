package ipfs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/ipns"
)

const ipnsType = "application/vnd.ipfs.ipns-record"

const (
	// NamesPeriod is how often attach has Kubo repeat its names, and the least that Kubo allows. It ignores a put that
	// has failed, and has no command that gives the record, so only a repeat makes up for one that the node has missed.
	NamesPeriod = time.Minute
	// kubosTTL is that of every record which Kubo repeats, whatever the user has chosen.
	kubosTTL = 5 * time.Minute
	// A repeat is published once it adds a renewalShare to its name's life. That is every four hours, as is Kubo's way.
	renewalShare = 12
)

var (
	errMediaType = errors.New("IPNS records are sent as " + ipnsType)
	errBadRecord = errors.New("the IPNS record is refused")
	errKeyType   = fmt.Errorf(`%w: a name's key must be Ed25519; "ipfs key gen" makes one`, ErrUnsupported)
)

func (rt *Router) getName(w http.ResponseWriter, r *http.Request) error {
	name, err := parsePeerID(r.PathValue("name"))
	if err != nil {
		return err
	}
	if !accepts(r, ipnsType) {
		return fmt.Errorf("%w; name that in Accept", errMediaType)
	}
	w.Header().Set("Vary", "Accept")
	switch encoded, err := rt.FindName(r.Context(), name); {
	case errors.Is(err, lanternway.ErrNotFound):
		// The standard has an answer of any other type stand for no record.
		http.Error(w, "no record was found for this name", http.StatusOK)
	case err != nil:
		return err
	default:
		w.Header().Set("Content-Type", ipnsType)
		w.Header().Set("Etag", fmt.Sprintf(`"%x"`, sha256.Sum256(encoded)))
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_, _ = w.Write(encoded) // If the caller has gone, there is nobody to tell.
	}
	return nil
}

// FindName returns the newest IPNS record of a name, as [lanternway.Node.FindIPNS] does.
func (rt *Router) FindName(ctx context.Context, name PeerID) ([]byte, error) {
	key, ok := name.peerKey()
	if !ok {
		return nil, errKeyType
	}
	return rt.node.FindIPNS(ctx, key)
}

// putName notes every refusal, since Kubo tells its user "Published" whatever it is answered.
func (rt *Router) putName(w http.ResponseWriter, r *http.Request) error {
	name, err := parsePeerID(r.PathValue("name"))
	if err != nil {
		rt.Refusals.Note(err)
		return fmt.Errorf("%w: %w", errBadRecord, err)
	}
	if err = rt.takeName(w, r, name); err != nil {
		err = fmt.Errorf("/ipns/%s: %w", r.PathValue("name"), err)
	}
	key, _ := lanternway.KeyOf(strings.NewReader("/ipns/" + string(name))) // Text cannot fail to be read.
	if errors.Is(err, egress.ErrWithheld) || errors.Is(err, lease.ErrSuspended) || errors.Is(err, context.Canceled) {
		rt.Refusals.Note(nil, key) // It has its lease, and the gate counts what it withholds.
	} else {
		rt.Refusals.Note(err, key)
	}
	return err
}

func (rt *Router) takeName(w http.ResponseWriter, r *http.Request, name PeerID) error {
	if mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); mediaType != ipnsType {
		return fmt.Errorf("%w; name that in Content-Type", errMediaType)
	}
	encoded, err := io.ReadAll(http.MaxBytesReader(w, r.Body, ipns.MaxSize))
	if err != nil {
		err = invalid("the body must be an IPNS record of at most %d bytes", ipns.MaxSize)
	} else {
		_, isAttached := rt.callOfAttached(r)
		err = rt.publishName(r.Context(), name, encoded, isAttached, func(earlier string) (string, error) {
			call := rt.callFor(r, name)
			call.Earlier = earlier
			return rt.admit(r, call)
		})
	}
	if errors.Is(err, lanternway.ErrInvalid) {
		return fmt.Errorf("%w: %w", errBadRecord, err)
	}
	return err
}

// callFor returns the call for a name. A node that cannot see whose it is asks the attached Kubo if it has the key.
func (rt *Router) callFor(r *http.Request, name PeerID) egress.Call {
	call, k := egress.Call{Name: name.String()}, rt.attached.get()
	if its, ok := rt.callOfAttached(r); ok && its.Caller.IsOpaque() && k.hasKey(r.Context(), name) {
		if named := (provide{addresses: k.listening(r.Context())}).endpoints(); its.Caller.Socket != nil && len(named) > 0 {
			call.Peer, call.Named = k.ID, named
		}
	}
	return call
}

// PublishName publishes an IPNS record for a program in the node's own process, and returns once it is saved.
func (rt *Router) PublishName(ctx context.Context, name PeerID, encoded []byte) error {
	return rt.publishName(ctx, name, encoded, false, func(string) (string, error) { return "", nil })
}

// An admission returns the source for a name's lease, given that of the one which it has.
type admission func(earlier string) (source string, err error)

// publishName asks admit for the source. A name is usually its program's peer ID, and its record has the node's key, so
// it would give away a program in a VPN as a provide would. repeats says that it is the attached Kubo.
func (rt *Router) publishName(ctx context.Context, name PeerID, encoded []byte, repeats bool, admit admission) error {
	key, ok := name.peerKey()
	if !ok {
		return errKeyType
	}
	fitted, err := lease.FitName(key, string(encoded))
	if err != nil {
		return err
	}
	earlier := rt.leases.SourceOfName(key)
	source, withheld := admit(earlier)
	if slices.Contains(rt.gate.Kept(source), earlier) {
		source = earlier
		if rt.gate.Publishes(ctx, source) {
			withheld = nil
		}
	}
	if withheld != nil && !errors.Is(withheld, egress.ErrWithheld) {
		return withheld
	}
	mayBeRepeat := repeats && withheld == nil && source == earlier
	if mayBeRepeat && isRepeat(ipns.Reread(key, fitted), rt.leases.SavedName(key)) {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, provideTime, errSlow)
	defer cancel()
	if withheld == nil {
		// Another node may have been given a newer version. Readers would get that, and this one once that has expired.
		// A lookup that fails is no reason to refuse, since readers choose the newest for themselves.
		if rival, err := rt.node.FindIPNS(ctx, key); err == nil {
			if err := lease.CheckNewer(key, fitted, string(rival)); err != nil {
				return err
			}
		}
	}
	if err := rt.node.CheckIPNS(key, encoded); err != nil {
		return err
	}
	outcome, err := rt.leases.HoldName(key, fitted, source)
	if err != nil {
		return err
	}
	if err := cmp.Or(rt.leases.Sync(ctx), withheld); err != nil {
		return err
	}
	if err := awaitFindable(ctx, outcome); err != nil {
		return err
	}
	// Done any earlier, this would leave the node's own readers with neither version while the new one waits.
	return rt.node.AcceptIPNS(key, encoded)
}

// isRepeat reports whether a record says too little that is new to be worth a publish.
func isRepeat(r, saved ipns.Record) bool {
	isSame := r.Sequence == saved.Sequence && r.Value == saved.Value && (r.TTL == saved.TTL || r.TTL == kubosTTL)
	gain := r.Expires.Sub(saved.Expires)
	return isSame && gain >= 0 && gain < time.Until(r.Expires)/renewalShare
}
