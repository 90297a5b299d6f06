package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/follow"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/share"
)

const (
	// moderatePeriod is how often a command that serves a list looks at the node's blocks.
	moderatePeriod = 2 * time.Second
	// listLifetime is how long the record of a list's file outlasts that command.
	listLifetime = time.Hour
)

// A moderator changes a node's own blocks, and publishes them as a list if it has a label.
type moderator struct {
	*client
	label, listen string
	// server serves the versions in dir, each under its hash. It is nil without listen.
	server *share.Server
	dir    string
	// owners and addresses are what was last published, and due is when that must be done again.
	owners    []lanternway.PeerKey
	addresses []string
	due       time.Time
}

func newModerator(cmd *cobra.Command, c *client) *moderator {
	m := &moderator{client: c}
	cmd.Flags().StringVar(&m.label, "publish", "", "then publish this node's own blocks behind the pointer `LABEL`, for others to follow")
	return m
}

func (m *moderator) change(cmd *cobra.Command, args []string, blocked bool) error {
	if !cmd.Flags().Changed("publish") {
		return m.setBlocked(cmd.Context(), args, blocked)
	}
	if err := lanternway.CheckLabel(m.label); err != nil {
		return err
	}
	if _, err := lanternway.ParsePeerKey(m.label); err == nil {
		return usageError(cmd, errors.New("--publish takes a label, such as banned, and was given a peer key"))
	}
	ctx, stop := untilStopped(cmd.Context())
	defer stop()
	if err := m.setBlocked(ctx, args, blocked); err != nil {
		return err
	}
	status, err := m.Status(ctx)
	if err != nil {
		return err
	}
	if m.listen == "" {
		return m.publish(ctx, status.Peer)
	}
	return m.serve(ctx, status)
}

// serve keeps the list in step until ctx ends. It outlasts a restart of the node.
func (m *moderator) serve(ctx context.Context, status api.Status) (err error) {
	m.dir, err = os.MkdirTemp("", "lanternway-list")
	if err != nil {
		return err
	}
	defer os.RemoveAll(m.dir)
	m.server, err = share.Listen(m.listen, network.Rules{Private: status.Private}, status.Interface)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer m.server.Close()
	m.server.Serve(func(sum folder.Sum) (*os.File, error) { return os.Open(filepath.Join(m.dir, sum.String())) })
	if mayBeBehindRouter(status) {
		m.server.MapPort(noteMapping)
	}
	note("serving the list at %v, and publishing each change", m.server.Addr())
	for failing := false; ; {
		err := m.publish(ctx, status.Peer)
		if err != nil && !failing && ctx.Err() == nil {
			fmt.Fprintln(os.Stderr, "lanternway: warning: the list is not published yet:", printable(err.Error()))
		}
		failing = err != nil
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(moderatePeriod):
		}
	}
}

// publish points to the node's present blocks, unless it has lately done so.
func (m *moderator) publish(ctx context.Context, self lanternway.PeerKey) error {
	blocked, err := m.Blocked(ctx)
	if err != nil {
		return err
	}
	value, fits := follow.Inline(blocked.Peers)
	if !fits && m.server == nil {
		return hintedError{fmt.Errorf("%d owners do not fit in a pointer, so followers keep the last list", len(blocked.Peers)),
			fmt.Sprintf(`keep "lanternway block --publish %s --listen :8080" running; if it is, it publishes this change`, m.label)}
	}
	var text []byte
	var addresses []string
	if !fits {
		text = follow.File(blocked.Peers)
		sum := folder.Sum(sha256.Sum256(text))
		value, addresses = sum.String(), m.server.AddressesOf(sum)
	}
	changed := m.due.IsZero() || !slices.Equal(blocked.Peers, m.owners)
	if !changed && slices.Equal(addresses, m.addresses) && time.Now().Before(m.due) {
		return nil
	}
	if !fits {
		if err := m.offer(ctx, text, addresses); err != nil {
			return err
		}
	}
	pointer, err := m.SetPointer(ctx, m.label, api.Value{Value: &value})
	if err != nil && !onlyShortOfHolders(err) {
		m.due = time.Time{} // The node goes on trying, so the last list is not the pointer's any more.
		return err
	}
	m.owners, m.addresses, m.due = blocked.Peers, addresses, time.Now().Add(listLifetime/3)
	if !changed {
		return nil
	}
	pointer.Owner, pointer.Label, pointer.Value = self, m.label, value
	return m.print(pointer, nil, func() {
		results.printf("published %s; to follow them, run: lanternway block --follow %s\n",
			count(len(blocked.Peers), "owner"), printable(follow.Name{Owner: self, Label: m.label}.String()))
	})
}

// offer serves a version beside the one that the pointer has, and waits until followers can find it.
func (m *moderator) offer(ctx context.Context, text []byte, addresses []string) error {
	sum, last := folder.Sum(sha256.Sum256(text)), folder.Sum(sha256.Sum256(follow.File(m.owners)))
	versions, _ := fs.Glob(os.DirFS(m.dir), "*") // The pattern is valid.
	for _, name := range versions {
		if name != sum.String() && name != last.String() {
			_ = os.Remove(filepath.Join(m.dir, name)) // The whole folder goes at the end.
		}
	}
	path := filepath.Join(m.dir, sum.String())
	if has, _ := os.ReadFile(path); !bytes.Equal(has, text) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			return err
		}
	}
	offer := api.Offer{Addresses: addresses, TTLSeconds: new(listLifetime.Seconds()), Renew: new(false)}
	if _, err := m.Provide(ctx, lanternway.KeyFromSHA256(sum), offer); !onlyShortOfHolders(err) {
		return err
	}
	return nil
}
