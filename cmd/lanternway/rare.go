package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/lazy"
)

const rareHelp = `List the items that few providers have online, the rarest first. Without WHAT, those
are this node's own, and it counts as one of their providers. WHAT is as for
"lanternway find", or PEERKEY/LABEL for all that is in a catalogue.

Each line has a key, how many of its providers are online, and its name. A key
that could not be settled is listed as unknown, and the exit code is then 3.`

// rareRounds is how often a key is looked up before it is called unknown.
const rareRounds = 3

// A rarity is a line of the rare command.
type rarity struct {
	Key  lanternway.Key `json:"key"`
	Name string         `json:"name,omitempty"`
	// Online is nil if that is unknown.
	Online *int `json:"online"`

	// keys are to be looked up, and then the torrent if they have no records and it is not zero.
	keys    []lanternway.Key
	torrent lanternway.Key
}

// A census counts the providers of some items.
type census struct {
	*getter
	maxOnline int
	items     []rarity
	listed    map[lanternway.Key]bool
	gravest   error
}

func rareCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rare [WHAT...]", Short: "List what few providers have online", Long: rareHelp}
	c := &census{getter: &getter{client: newClient(cmd), bar: newListProgress()}, listed: map[lanternway.Key]bool{}}
	cmd.Flags().IntVar(&c.maxOnline, "max-online", 1, "list a key if at most `N` of its providers are online")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if c.maxOnline < 0 || c.maxOnline >= lanternway.MaxLimit {
			return usageError(cmd, fmt.Errorf("--max-online must be between 0 and %d", lanternway.MaxLimit-1))
		}
		defer c.bar.clear()
		if err := c.gather(cmd.Context(), args); err != nil {
			return c.print(nil, err, nil)
		}
		return c.run(cmd.Context())
	}
	return cmd
}

func (c *census) gather(ctx context.Context, args []string) error {
	for cursor, more := "", len(args) == 0; more; more = cursor != "" {
		page, err := c.Library(ctx, cursor)
		if err != nil {
			return err
		}
		for _, p := range page.Publications {
			if !p.ForVisitors {
				c.add(item{key: p.Key, name: p.Name})
			}
		}
		cursor = page.Next
	}
	var plain []string
	for _, arg := range args {
		name, isPointer := catalogIn(arg)
		if !isPointer || isPath(arg) {
			plain = append(plain, arg)
		} else if err := c.addCatalog(ctx, name); err != nil {
			return err
		}
	}
	for o := range eachOf(ctx, expand(plain), func(context.Context, *outcome) {}) {
		c.add(o.item)
	}
	return nil
}

func (c *census) addCatalog(ctx context.Context, name catalogName) error {
	if err := c.prepare(ctx, true); err != nil {
		return err
	}
	sum, err := c.sumOfCatalog(ctx, name)
	if err != nil {
		return err
	}
	return c.stream(ctx, sum, func(list io.Reader) error {
		for entry := range entriesOf(list) {
			c.add(itemsInEntry(entry)[0].hashed())
		}
		return nil
	})
}

func (c *census) add(it item) {
	if it.err != nil {
		complain(it.err)
		c.gravest = toldError{it.err}
	} else if !c.listed[it.key] {
		c.listed[it.key] = true
		r := rarity{Key: it.key, Name: it.name, keys: it.keys()}
		if torrent, ok := it.asInfoHash(); ok && !it.listed {
			r.torrent = torrent
		}
		c.items = append(c.items, r)
	}
}

func (c *census) run(ctx context.Context) error {
	var rare []rarity
	open := c.items
	// A short page is enough for most keys, since those who are online come first.
	q := api.Query{Online: true, Limit: max(lanternway.DefaultLimit, c.maxOnline+1)}
	for round := 0; round < rareRounds && len(open) > 0; round++ {
		var unsettled []rarity
		done := len(c.items) - len(open)
		for part := range slices.Chunk(open, partSize) {
			err := c.FindAll(ctx, spell(part), q, func(l api.Lookup) {
				it := part[l.Index]
				switch online, exact := countOnline(l); {
				case online > c.maxOnline:
				case l.Status == http.StatusNotFound && it.torrent != (lanternway.Key{}):
					it.keys, it.torrent = []lanternway.Key{it.torrent}, lanternway.Key{}
					unsettled = append(unsettled, it)
					return
				case exact:
					it.Online = &online
					rare = append(rare, it)
				default:
					unsettled = append(unsettled, it)
					return
				}
				done++
				c.bar.show(float64(done)/float64(len(c.items)), fmt.Sprintf("%d of %d counted so far", done, len(c.items)))
			})
			if err != nil {
				return c.print(nil, err, nil)
			}
		}
		open, q.Limit = unsettled, lanternway.MaxLimit
	}
	return c.list(rare, open)
}

func spell(items []rarity) (keys []string) {
	for _, it := range items {
		keys = append(keys, api.Spell(it.keys))
	}
	return keys
}

// countOnline returns how many providers are online at least, and whether there can be no more.
func countOnline(l api.Lookup) (online int, exact bool) {
	exact = l.Status != http.StatusGatewayTimeout && l.Next == ""
	owners := map[lanternway.PeerKey]bool{} // One may have a record under each key of a hybrid torrent.
	for _, r := range l.Records {
		if lanternway.Presence(r.Online) == lanternway.Online {
			owners[r.Owner] = true
		} else if lanternway.Presence(r.Online) != lanternway.Offline {
			exact = false
		}
	}
	return len(owners), exact
}

// withEnds escapes a space at either end of a name, which a reader of the list would take off.
func withEnds(name string) string { return spaceAtEnd().ReplaceAllLiteralString(name, `\x20`) }

var spaceAtEnd = lazy.Regexp(`^ | $`)

func (c *census) list(rare, unknown []rarity) error {
	byName := func(a, b rarity) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Key.String(), b.Key.String()))
	}
	slices.SortFunc(rare, func(a, b rarity) int { return cmp.Or(cmp.Compare(*a.Online, *b.Online), byName(a, b)) })
	slices.SortFunc(unknown, byName)
	c.bar.clear()
	for _, r := range slices.Concat(rare, unknown) {
		state := "unknown"
		if r.Online != nil {
			state = fmt.Sprintf("%d online", *r.Online)
		}
		_ = c.print(r, nil, func() { // A failure to write sets the exit code by itself.
			results.println(strings.TrimSpace(fmt.Sprintf("%v  %s  %s", r.Key, state, withEnds(printable(r.Name)))))
		})
	}
	fmt.Fprintf(os.Stderr, "%d of %d rare, %d unknown\n", len(rare), len(c.items), len(unknown))
	if len(unknown) > 0 {
		return toldError{api.ProblemOf(lanternway.ErrTimedOut)}
	}
	return c.gravest
}
