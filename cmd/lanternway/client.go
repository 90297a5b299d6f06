package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

const apiVariable = "LANTERNWAY_API"

// A client is what the commands that talk to a node share.
type client struct {
	*api.Client
	json bool
	// findable says that it is enough for readers to get a record, where it cannot be saved.
	findable bool
	// network and light are set if a light client answers in place of a node.
	network *lanternway.Network
	light   *lanternway.LightClient
	// via has the gateways that the user has named.
	via []string
	// impatient is for a command that tells of a node which is starting, and does not wait for it.
	impatient bool
}

func newClient(cmd *cobra.Command) *client {
	c := new(client)
	at := cmd.Flags().String("api", "", "the node's `URL` (default $"+apiVariable+", else the config file's, else http://"+api.DefaultAddr+")")
	cmd.Flags().BoolVar(&c.json, "json", false, "print what the HTTP API answers, one JSON document a line")
	cmd.PreRunE = func(*cobra.Command, []string) (err error) {
		if *at = cmp.Or(*at, os.Getenv(apiVariable)); *at == "" {
			*at, err = configuredAPI()
		}
		c.Client = api.NewClient(*at)
		c.Token, c.Verify = cmp.Or(givenToken(), c.Token), true
		if !c.impatient {
			c.awaitStart()
		}
		return err
	}
	return c
}

// print shows a node's reply as JSON or in words, or else why there was none.
func (c *client) print(reply any, err error, words func()) error {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		reply = problem
	} else if err != nil {
		return err
	}
	if c.json {
		line, unwritable := json.Marshal(reply)
		results.printf("%s\n", line)
		return cmp.Or(unwritable, err)
	}
	if err == nil {
		words()
	}
	return err
}

func warnOfAttack(key any) {
	fmt.Fprintf(os.Stderr, "lanternway: warning: %v is under attack: fake peers crowd around it, so its records are also kept elsewhere\n", key)
}

// count returns n and a noun, such as "1 peer" or "2 peers".
func count[N int | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

func traffic(t api.Traffic) string { return count(t.Packets, "packet") + ", " + size(t.Bytes) }

func size(bytes uint64) string {
	n, unit := float64(bytes)/1000, 0
	for ; n >= 1000; n /= 1000 {
		unit++
	}
	return fmt.Sprintf("%.1f %cB", n, "kMGTPE"[unit])
}

// printable makes a stranger's words safe to show, since they could steer a terminal.
func printable(s string) string {
	quoted := strconv.Quote(s)
	return quoted[1 : len(quoted)-1]
}

func localTime(t time.Time) string { return t.Local().Format(time.RFC3339) }
