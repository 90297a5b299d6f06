package follow

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/fetch"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/proxy"
	"github.com/lanternway/lanternway/internal/network"
)

const (
	// fetchTime is the longest that a slow provider can keep a follower from reading the pointer again.
	fetchTime = 45 * time.Second
	// providersTried is how many of a list's providers are looked up.
	providersTried = 3 * lanternway.DefaultLimit
)

// A source is where lists come from.
type source interface {
	// pointer returns the version of one that a settled lookup has found.
	pointer(context.Context, Name) (lanternway.Record, error)
	// file returns the owners in the file that has a hash.
	file(context.Context, Name, fetch.Sum) ([]lanternway.PeerKey, error)
}

// providers is the network as a source. Its lookups pass over the lists, or one that names a moderator or a list's
// provider could never be changed again.
type providers struct {
	node *lanternway.Node
	// scratch is the folder for downloads.
	scratch string
}

func (p providers) pointer(ctx context.Context, name Name) (lanternway.Record, error) {
	answer, err := p.node.FindPointer(ctx, name.Owner, name.Label, lanternway.Query{}.DespiteLists())
	switch {
	case errors.Is(err, lanternway.ErrNotFound) && slices.Contains(p.node.Blocked(), name.Owner):
		err = errors.New("this node blocks its owner")
	case errors.Is(err, lanternway.ErrNotFound), err == nil && len(answer.Records) == 0:
		err = errors.New("that peer has no live pointer with that label")
	case err == nil:
		return answer.Records[0], nil
	}
	return lanternway.Record{}, fmt.Errorf("its pointer cannot be read: %w", err)
}

func (p providers) file(ctx context.Context, name Name, sum fetch.Sum) ([]lanternway.PeerKey, error) {
	ctx, stop := context.WithTimeout(ctx, fetchTime)
	defer stop()
	q := lanternway.Query{Limit: providersTried, Online: true, Enough: lanternway.EnoughToFetch}
	answer, err := p.node.Find(ctx, lanternway.KeyFromSHA256(sum), q.DespiteLists())
	// The hash checks whatever a provider sends, so one that is not confirmed is worth a try.
	records := slices.Concat(answer.Records, lanternway.Unconfirmed(err))
	if len(records) == 0 && err != nil {
		return nil, fmt.Errorf("its pointer has the hash of a file, and no provider of that is known: %w", err)
	}
	// Those whom it names may provide it too, and stall.
	if i := slices.IndexFunc(records, func(r lanternway.Record) bool { return r.Owner == name.Owner }); i > 0 {
		records[0], records[i] = records[i], records[0]
	}
	sources := fetch.SourcesOf(records, func(r lanternway.Record) (urls []string, own bool) {
		for _, a := range r.Addresses {
			if url := lanternway.URLOf(a); url != "" {
				urls = append(urls, url)
			}
		}
		return urls, r.Owner == p.node.Key()
	})
	return download(ctx, p.policy(answer.ViaGateways), p.scratch, fetch.Target{Sum: sum, Sources: sources})
}

// policy is that of "lanternway get" on the node's machine.
func (p providers) policy(viaGateways bool) fetch.Policy {
	policy := fetch.Policy{Rules: network.Rules{Private: p.node.Network().Private}, Interface: p.node.Interface()}
	for _, at := range p.node.PublicAddresses() {
		policy.Public = append(policy.Public, at.IP)
	}
	if viaGateways {
		policy.Proxy = proxy.FromEnvironment()
	}
	return policy
}

// download reads the list that a target's sources have.
func download(ctx context.Context, policy fetch.Policy, scratch string, t fetch.Target) ([]lanternway.PeerKey, error) {
	if err := files.MakeFolder(scratch); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(scratch, "")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	t.Name = "list"
	t.Dir, err = os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer t.Dir.Close()
	client := fetch.NewClient(policy)
	client.MaxSize = MaxBytes
	result, err := client.Fetch(ctx, t)
	if err != nil && len(result.Failures) > 0 {
		err = fmt.Errorf("%w; %.200s: %.200s", err, result.Failures[0].URL, result.Failures[0].Err.Error())
	}
	if err != nil {
		return nil, fmt.Errorf("its file cannot be fetched: %w", err)
	}
	file, err := t.Dir.Open(t.Name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return read(file)
}
