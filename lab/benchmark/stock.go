package main

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// Publishing a million keys takes hours, and their renewal comes half a day later. So this file writes the folders as
// they would be by then.

// stockAge is how long ago the library was published. All of it is due after 14 hours.
const stockAge = 15 * time.Hour

func stockKey(i int) lanternway.Key {
	key, _ := lanternway.KeyOf(strings.NewReader(fmt.Sprint("file ", i))) // A string can be read.
	return key
}

// stock gives the first of some stopped nodes its library, and all of them its records.
func (u *upkeep) stock(rules network.Rules, nodes []devnet.Node) error {
	dir := nodes[0].Data
	self, identityErr := files.ReadIdentity(filepath.Join(dir, files.IdentityName))
	names, err := files.ReadNames(filepath.Join(dir, files.NamesName))
	if err := errors.Join(identityErr, err); err != nil {
		return err
	}
	defer names.Close()
	log, err := store.Open(dir)
	if err != nil {
		return err
	}
	s := stocker{
		rules: rules, owner: self.Secret.Key(), keys: identity.NewKeyring(self.Secret), now: time.Now().Add(-stockAge),
		ips: record.IPsOf([]netip.AddrPort{netip.MustParseAddrPort(nodes[0].Listen)}),
	}
	for batch := range slices.Chunk(u.inOrderOfPoint(rules.ID()), 500) {
		var entries []disk.Entry
		paths := map[string]string{}
		for _, i := range batch {
			key := stockKey(i)
			entries = append(entries, s.publish(key)...)
			if u.named {
				paths[key.String()] = fmt.Sprintf("music/artist %d/album %d/%02d track.flac", i/100, i/10, i%10)
			}
		}
		err = cmp.Or(err, log.Write(entries), names.Add(paths))
	}
	return errors.Join(err, log.Close(), shareVault(dir, nodes[1:]))
}

// inOrderOfPoint returns the numbers of the keys in the order in which an owner publishes them.
func (u *upkeep) inOrderOfPoint(net network.ID) []int {
	numbers, points := make([]int, u.keys), make([]keyspace.Point, u.keys)
	for i := range numbers {
		numbers[i], points[i] = i, record.ProvidersOf(stockKey(i).Multihash()).Point(net, 0)
	}
	slices.SortFunc(numbers, func(a, b int) int { return cmp.Compare(points[a], points[b]) })
	return numbers
}

// A stocker makes the entries that an owner would have written.
type stocker struct {
	rules network.Rules
	owner identity.Key
	keys  identity.Keyring
	ips   record.IPs
	now   time.Time
	// end is that of the vault.
	end uint64
}

var stockAddress = multiaddr.StringCast("/ip4/0.0.0.0/tcp/6881").Bytes()

// publish returns the row of a key that has been saved, and the owner's copy of its record.
func (s *stocker) publish(key lanternway.Key) []disk.Entry {
	s.now = s.now.Add(time.Millisecond)
	setting := ledger.Setting{Now: s.now, IPs: s.ips, MaxLifetime: s.rules.MaxLifetime}
	offer := ledger.Offer{Addresses: [][]byte{stockAddress}, Lifetime: lanternway.DefaultLifetime, Renew: true}
	row := ledger.Row{Label: key.Multihash()}
	row.Say(record.User, []ledger.Offer{offer}, ledger.Date{Time: s.now.Add(-4000 * time.Second), Agreed: true})
	draft := row.Draft(setting, s.now)
	draft.Key, draft.Owner = record.ProvidersOf(row.Label), s.owner
	r, _ := draft.Sign(s.rules.ID(), s.keys) // One address always fits.
	row.Sign(r, setting)
	row.Reach(r, ledger.Saved, setting)

	held := storage.Copy{
		Record: r, Since: s.now.UnixMilli(), Until: r.Keep().Add(network.Skew).UnixMilli(), Arrival: storage.Witnessed,
	}
	const home = "\x00\x00"
	value := string(binary.BigEndian.AppendUint64(nil, uint64(r.Key().Point(s.rules.ID(), 0)))) + home + held.Entry().Value
	return []disk.Entry{
		{Shelf: disk.Owned, Key: string(r.Key().Append(nil)), Value: row.Encode(false)},
		disk.InVault(s.allot(len(value)), value),
	}
}

// allot returns the address in the vault for a value of some length.
func (s *stocker) allot(length int) uint64 {
	size, offset := uint64(disk.FrameSize(length)), s.end%disk.SegmentSize
	switch {
	case offset == 0:
		s.end += disk.SegmentHead
	case offset+size > disk.SegmentSize:
		s.end += disk.SegmentSize - offset + disk.SegmentHead
	}
	s.end += size
	return s.end - size
}

// shareVault gives nodes the vault of a folder. Links will do, since no node writes to a file of an earlier life.
func shareVault(dir string, nodes []devnet.Node) error {
	segments, err := filepath.Glob(filepath.Join(dir, store.VaultName, "[0-9]*"))
	for _, n := range nodes {
		vault := filepath.Join(n.Data, store.VaultName)
		err = cmp.Or(err, files.MakeFolder(vault))
		for _, segment := range segments {
			err = cmp.Or(err, os.Link(segment, filepath.Join(vault, filepath.Base(segment))))
		}
	}
	return err
}
