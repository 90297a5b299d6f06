//go:build linux

package firewall

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// A table is an nftables table that lives as long as its socket. Changes to it take effect together, at commit, which
// also reports the first error among them.
type table struct {
	*nftables.Table
	conn *nftables.Conn
	err  error
}

func newTable() (*table, error) {
	t := &table{Table: &nftables.Table{Name: "lanternway", Family: nftables.TableFamilyIPv4}}
	t.conn, t.err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(t.createOwnedBy))
	return t, t.err
}

// createOwnedBy writes the message by hand, because the library cannot set a table's flags.
func (t *table) createOwnedBy(socket *netlink.Conn) error {
	const owner = 2 // NFT_TABLE_F_OWNER
	attributes, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: []byte(t.Name + "\x00")},
		{Type: unix.NFTA_TABLE_FLAGS, Data: []byte{0, 0, 0, owner}},
	})
	if err != nil {
		return err
	}
	subsystem := []byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES}
	_, err = socket.SendMessages([]netlink.Message{
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: subsystem},
		{
			Header: netlink.Header{
				Type:  unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE,
				Flags: netlink.Request | netlink.Acknowledge | netlink.Create,
			},
			Data: append([]byte{byte(t.Family), unix.NFNETLINK_V0, 0, 0}, attributes...),
		},
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: subsystem},
	})
	if err == nil {
		_, err = socket.Receive()
	}
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	return nil
}

func (t *table) chain(name string, hook *nftables.ChainHook, order nftables.ChainPriority) *nftables.Chain {
	return t.conn.AddChain(&nftables.Chain{Table: t.Table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: &order})
}

// rule adds a rule for UDP packets.
func (t *table) rule(chain *nftables.Chain, clauses ...clause) {
	t.conn.AddRule(&nftables.Rule{Table: t.Table, Chain: chain, Exprs: slices.Concat(isUDP, slices.Concat(clauses...))})
}

// set adds a set. It commits as it goes, since one message holds only so many keys.
func (t *table) set(s nftables.Set, keys ...[]byte) *nftables.Set {
	s.Table = t.Table
	t.note(t.conn.AddSet(&s, nil))
	for chunk := range slices.Chunk(keys, 1024) {
		elements := make([]nftables.SetElement, len(chunk))
		for i, k := range chunk {
			elements[i].Key = k
		}
		t.add(&s, elements...)
		t.note(t.conn.Flush())
	}
	return &s
}

func (t *table) add(s *nftables.Set, elements ...nftables.SetElement) {
	t.note(t.conn.SetAddElements(s, elements))
}

func (t *table) remove(s *nftables.Set, key []byte) {
	t.note(t.conn.SetDeleteElements(s, []nftables.SetElement{{Key: key}}))
}

func (t *table) note(err error) { t.err = cmp.Or(t.err, err) }

func (t *table) commit() error {
	if t.note(t.conn.Flush()); t.err != nil {
		return fmt.Errorf("the kernel refused a firewall rule: %w", t.err)
	}
	return nil
}

func (t *table) close() error { return t.conn.CloseLasting() }
