package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/record"
)

const sharesPath = "/v1/shares/"

// SharesPattern is where the handler that [SharesOf] returns must be mounted.
const SharesPattern = sharesPath + "{id}"

// A ShareChange is the body of a request to change what a shared folder has.
type ShareChange struct {
	Files  []SharedFile `json:"files,omitempty"`
	Remove Keys         `json:"remove,omitempty"`
	// First is a key of the folder's that is to be published ahead of the others.
	First lanternway.Key `json:"first,omitzero"`
	// TTLSeconds and Renew are as in an Offer.
	TTLSeconds *float64 `json:"ttl_seconds,omitempty"`
	Renew      *bool    `json:"renew,omitempty"`
	// Local says that the files' addresses show the node's own IP, so that the rule for VPNs applies to them.
	Local bool `json:"local,omitempty"`
	// Port is where the caller itself serves them, if it does.
	Port uint16 `json:"port,omitempty"`
}

// A SharedFile is a key that a folder has. A request has its name, path and addresses, and a listing the last
// two fields.
type SharedFile struct {
	Key       lanternway.Key `json:"key"`
	Name      string         `json:"name,omitempty"`
	Path      string         `json:"path,omitempty"`
	Addresses []string       `json:"addresses,omitempty"`
	// Tag is the caller's own, and comes back in listings.
	Tag         string  `json:"tag,omitempty"`
	SecondsLeft float64 `json:"seconds_left,omitempty"`
	// Pending says that readers may not get the file's record as it should be yet.
	Pending bool `json:"pending,omitempty"`
}

// SharedFiles is a listing of all that a folder has.
type SharedFiles struct {
	Files []SharedFile `json:"files"`
}

// Shared answers a ShareChange.
type Shared struct {
	TTLSeconds float64 `json:"ttl_seconds"`
	// Source names the evidence on which local files are published. If it changes, add them again.
	Source string `json:"source,omitempty"`
	// Program says whether they are published or withheld.
	Program *egress.Program `json:"program,omitempty"`
	// Interface is the only network interface that the node uses, and so the one to serve the files by.
	Interface string `json:"interface,omitempty"`
}

// Share changes a shared folder by at most MaxBatch files of each kind, and returns once that is on the node's disk.
func (c *Client) Share(ctx context.Context, id string, change ShareChange) (Shared, error) {
	for i := range change.Files {
		f := &change.Files[i]
		f.Name, f.Path = fitName(f.Name), fitName(f.Path)
	}
	return call[Shared](ctx, c, request{method: http.MethodPost, path: sharesPath + id, body: change})
}

// SharedFiles returns all that the node publishes for a folder.
func (c *Client) SharedFiles(ctx context.Context, id string) (SharedFiles, error) {
	const asLongAsLookups = 20 // A listing of millions of files takes its time.
	return call[SharedFiles](ctx, c, request{method: http.MethodGet, path: sharesPath + id, lookups: asLongAsLookups})
}

// Withdrawing returns the first of the keys whose withdrawals the node has yet to save.
func (c *Client) Withdrawing(ctx context.Context) (Published, error) {
	path := "/v1/withdrawing?limit=" + strconv.Itoa(lanternway.MaxLimit)
	return call[Published](ctx, c, request{method: http.MethodGet, path: path})
}

type shares struct {
	node  *lanternway.Node
	table *lease.Table
	rule  *egress.Rule
}

// SharesOf returns the handler that keeps shared folders in table.
func SharesOf(node *lanternway.Node, table *lease.Table, rule *egress.Rule) http.Handler {
	s := shares{node, table, rule}
	return methods{"GET": s.list, "POST": s.change}
}

var shareWord = regexp.MustCompile(`^[\w-]{1,64}$`)

func (s shares) list(w http.ResponseWriter, r *http.Request) error {
	listing := SharedFiles{[]SharedFile{}}
	s.table.Files(r.PathValue("id"), func(f lease.File) {
		file := SharedFile{Key: f.Key, Tag: f.Tag, SecondsLeft: f.Left.Seconds(), Pending: !f.Settled}
		listing.Files = append(listing.Files, file)
	})
	// A node that has stopped has no leases, which must not pass for an empty folder.
	if err := s.node.Ledger().Use(func(ledger.Book) {}); err != nil {
		return err
	}
	send(w, listing)
	return nil
}

func (s shares) change(w http.ResponseWriter, r *http.Request) error {
	var change ShareChange
	const example = `{"files": [{"key": "c12fe1c06bba254a9dc9f519b335aa7c1367a88a", "addresses": ["https://example.org/a"]}]}`
	if err := readLongBody(w, r, &change, example, maxNamesBody); err != nil {
		return err
	}
	folder, files, err := change.parse(r.PathValue("id"))
	if err != nil {
		return err
	}
	reply := Shared{Interface: s.node.Interface()}
	if change.Local {
		call := egress.Call{Caller: door.CallerOf(r), Agent: "share", Listens: change.Port != 0, Port: change.Port}
		folder.Source, err = s.rule.Admit(r.Context(), call)
		if err != nil && !errors.Is(err, egress.ErrWithheld) {
			return err
		}
		reply.Source, reply.Program = folder.Source, new(s.rule.ProgramOf(folder.Source))
	}
	// The names come first, since a file's tag stands for its name too.
	if err := s.namesOf(change.Files).keepAt(s.node); err != nil {
		return err
	}
	if door.HasHungUp(r) {
		return door.ErrGone // It could overtake a call that its caller has made since.
	}
	lifetime, err := s.table.Share(folder, files, change.Remove)
	if err = cmp.Or(err, s.table.Sync(r.Context())); err != nil {
		return err
	}
	if change.First != (lanternway.Key{}) {
		s.table.Hurry(change.First)
	}
	reply.TTLSeconds = float64(lifetime) / float64(time.Second)
	send(w, reply)
	return nil
}

// namesOf leaves out the keys that the user has provided, since a key's one path must say where that offer came from.
func (s shares) namesOf(files []SharedFile) Names {
	n := Names{map[lanternway.Key]string{}, map[lanternway.Key]string{}}
	for _, f := range files {
		if f.Name != "" {
			n.Names[f.Key] = f.Name
		}
		if f.Path != "" {
			n.Paths[f.Key] = f.Path
		}
	}
	known, _ := s.node.Progress(each(files, func(f SharedFile) lanternway.Key { return f.Key }))
	for _, p := range known {
		if p.Own != nil && !p.Withdrawn {
			delete(n.Names, p.Key)
			delete(n.Paths, p.Key)
		}
	}
	return n
}

func (c ShareChange) parse(id string) (folder lease.Folder, files []lease.File, err error) {
	terms, err := Offer{TTLSeconds: c.TTLSeconds, Renew: c.Renew}.parse()
	switch {
	case err != nil:
		return folder, nil, err
	case !shareWord.MatchString(id):
		return folder, nil, invalid("a folder's id must have 1 to 64 letters, digits, - and _")
	case len(c.Files) > MaxBatch:
		return folder, nil, invalid("a change may add at most %d files", MaxBatch)
	}
	for _, f := range c.Files {
		file, err := f.parse(c.Local)
		if err != nil {
			return folder, nil, err
		}
		files = append(files, file)
	}
	return lease.Folder{ID: id, Lifetime: terms.Lifetime, Renew: !terms.Once}, files, nil
}

func (f SharedFile) parse(local bool) (lease.File, error) {
	offer, err := Offer{Addresses: f.Addresses}.parse()
	claim := record.Claim{Lifetime: time.Second}
	for _, a := range offer.Addresses {
		claim.Addresses = append(claim.Addresses, a.Bytes())
	}
	switch {
	case err != nil:
	case f.Key == lanternway.Key{}:
		err = invalid("each file needs a key")
	case f.Tag != "" && !shareWord.MatchString(f.Tag):
		err = invalid("a tag must have at most 64 letters, digits, - and _")
	case !local && record.NeedIPs([]record.Claim{claim}):
		err = invalid(`the record of %v would show the node's IP address, which takes "local": true`, f.Key)
	}
	return lease.File{Key: f.Key, Addresses: offer.Addresses, Tag: f.Tag}, err
}
