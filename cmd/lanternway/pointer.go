package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/usertext"
)

// maxValueInput is as much of standard input as is read. The node refuses far less, and says why.
const maxValueInput = 64 << 10

func pointerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pointer set|get|withdraw|list", Short: "Publish a short text under this node's key, or read another's",
		Long: fmt.Sprintf(`A pointer is a text of up to %d bytes that a node publishes under its own key and
a label, such as the hash of a community's latest release list. Only that node
can change it, and readers never go back to an earlier value.`, lanternway.MaxValue),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return usageError(cmd, errors.New("say what to do with a pointer"))
		},
	}
	cmd.AddCommand(setPointerCommand(), getPointerCommand(), withdrawPointerCommand(), listPointersCommand())
	for _, sub := range cmd.Commands() {
		sub.ValidArgsFunction = cobra.NoFileCompletions
	}
	return cmd
}

func setPointerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set LABEL VALUE", Short: "Publish a value", Args: takes(cobra.ExactArgs(2)),
		Long: `Publish a value in place of the label's last, and wait until that is saved. Others
read it by the name that is printed. A VALUE of - is read from standard input.`,
	}
	c, terms := newClient(cmd), termFlags(cmd)
	c.findableFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text, err := valueOf(args[1])
		if err != nil {
			return err
		}
		value := api.Value{Value: &text}
		value.TTLSeconds, value.Renew = terms()
		saved, err := c.SetPointer(cmd.Context(), args[0], value)
		if onlyShortOfHolders(err) {
			return c.printUnsavedPointer(cmd.Context(), "published", args[0], err)
		}
		return c.printPointed("saved", saved, err)
	}
	return cmd
}

// valueOf takes standard input without its last line break, which "pointer get" puts back.
func valueOf(arg string) (value string, err error) {
	value = arg
	if arg == "-" {
		value, err = usertext.ReadAll(io.LimitReader(os.Stdin, maxValueInput))
		value = strings.TrimSuffix(value, "\n")
	}
	if err == nil && !utf8.ValidString(value) {
		return "", errors.New("a pointer's value must be UTF-8 text") // JSON would change it without a word.
	}
	return value, err
}

func withdrawPointerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "withdraw LABEL", Short: "End one", Args: takes(cobra.ExactArgs(1))}
	c := newClient(cmd)
	c.findableFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		saved, err := c.WithdrawPointer(cmd.Context(), args[0])
		if onlyShortOfHolders(err) {
			return c.printUnsavedPointer(cmd.Context(), "withdrawn", args[0], err)
		}
		return c.printPointed("withdrawn", saved, err)
	}
	return cmd
}

func (c *client) printPointed(did string, p api.Pointer, err error) error {
	if p.Attacked {
		warnOfAttack("the pointer")
	}
	return c.print(p, err, func() {
		results.printf("%s %v/%s with %s\n", did, p.Owner, p.Label, count(len(p.Receipts), "receipt"))
	})
}

// printUnsavedPointer names a pointer that readers get. That is a success only with --findable.
func (c *client) printUnsavedPointer(ctx context.Context, did, label string, shortage error) error {
	s, err := c.Status(ctx)
	err = c.print(api.ProblemOf(shortage), err, func() {
		results.printf("%s %v/%s but not saved yet\n", did, s.Peer, strings.TrimPrefix(label, s.Peer.String()+"/"))
	})
	if c.findable {
		return err
	}
	return cmp.Or(err, shortage)
}

func getPointerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get PEERKEY/LABEL", Short: "Print a peer's value", Args: takes(cobra.ExactArgs(1))}
	c := newReader(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		peer, label, named := strings.Cut(usertext.Unwrap(args[0]), "/")
		if !named {
			return usageError(cmd, errors.New("a pointer is named by its owner's peer key, a slash and its label"))
		}
		owner, err := lanternway.ParsePeerKey(peer)
		if err != nil {
			return err
		}
		p, err := c.FindPointer(cmd.Context(), owner, label)
		// Invisible characters at the end mostly come of pasting, but may be the label's own, as in some flags.
		_, asGiven, _ := strings.Cut(strings.TrimSpace(args[0]), "/")
		if errors.Is(err, lanternway.ErrNotFound) && asGiven != label && usertext.Unwrap(asGiven) == label {
			p, err = c.FindPointer(cmd.Context(), owner, asGiven)
		}
		c.noteFallback(p.Report)
		if p.Attacked {
			warnOfAttack("the pointer")
		}
		if errors.Is(err, lanternway.ErrNotFound) {
			err = hintedError{err, fmt.Sprintf("that peer has no live pointer with the label %q", label)}
		}
		if !c.json {
			printUnconfirmed(&results, err)
		}
		return c.print(p, err, func() { printValue(p.Value) })
	}
	return cmd
}

// printValue gives a program the value as it is. A terminal could be steered by it.
func printValue(value string) {
	if !term.IsTerminal(int(os.Stdout.Fd())) {
		results.println(value)
		return
	}
	results.println(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && !strings.ContainsRune("\n\t", r) {
			return utf8.RuneError
		}
		return r
	}, value))
}

func listPointersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List this node's own", Args: takes(cobra.NoArgs)}
	c := newClient(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		own, err := c.Pointers(cmd.Context())
		return c.print(own, err, func() {
			for _, p := range own.Pointers {
				results.printf("%s  %s  %q\n", p.Label, savedOrNot(p.Saved), p.Value)
			}
		})
	}
	return cmd
}
