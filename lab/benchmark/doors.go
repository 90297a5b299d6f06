package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"

	"github.com/ipfs/go-cid"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/devnet"
)

// Every provider gives an address in this subnet, so that they can be counted in any kind of answer.
const providerSubnet, compactProviderSubnet = "/ip4/192.0.2.", "\xc0\x00\x02"

// doors are the ways in to a node. They use only what every release has, so that releases can be compared.
type doors struct {
	program string
	client  *http.Client
	// commandTime is the processor time of all commands so far, in nanoseconds.
	commandTime atomic.Int64
}

// A finder looks up a key, which is 40 hex digits, and returns how many providers it was given.
type finder func(ctx context.Context, n devnet.Node, key string) (providers int, err error)

func (d *doors) findByHTTP(ctx context.Context, n devnet.Node, key string) (int, error) {
	body, err := d.call(ctx, http.MethodGet, n.API+"/v1/providers/"+key, "")
	return strings.Count(body, providerSubnet), err
}

func (d *doors) findByCommand(ctx context.Context, n devnet.Node, key string) (int, error) {
	output, err := d.command(ctx, n, "", "find", key)
	return strings.Count(output, providerSubnet), err
}

func (d *doors) findByTracker(ctx context.Context, n devnet.Node, key string) (int, error) {
	hash, _ := hex.DecodeString(key) // The benchmark has made the key.
	query := url.Values{
		"info_hash": {string(hash)}, "peer_id": {"-XX0001-123456789012"}, "port": {"6881"},
		"left": {"1"}, "downloaded": {"1"}, "uploaded": {"0"}, "compact": {"1"},
	}
	body, err := d.call(ctx, http.MethodGet, n.API+"/announce?"+strings.ReplaceAll(query.Encode(), "+", "%20"), "")
	if strings.Contains(body, "failure reason") {
		return 0, errors.New(body)
	}
	return strings.Count(body, compactProviderSubnet), err
}

func (d *doors) findByRouter(ctx context.Context, n devnet.Node, key string) (int, error) {
	parsed, _ := lanternway.ParseKey(key) // The benchmark has made the key.
	content := cid.NewCidV1(cid.Raw, parsed.Multihash())
	body, err := d.call(ctx, http.MethodGet, n.API+"/routing/v1/providers/"+content.String(), "")
	return strings.Count(body, providerSubnet), err
}

func (d *doors) provide(ctx context.Context, n devnet.Node, number int, key string) error {
	offer := fmt.Sprintf(`{"addresses": ["%s%d/tcp/6881"]}`, providerSubnet, 1+number)
	_, err := d.call(ctx, http.MethodPut, n.API+"/v1/providers/"+key, offer)
	return err
}

// call returns the body of an answer that is either good or not-found.
func (d *doors) call(ctx context.Context, method, address, body string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := d.client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	absent := method == http.MethodGet && response.StatusCode == http.StatusNotFound
	if response.StatusCode != http.StatusOK && !absent {
		return "", fmt.Errorf("%s %s: %s", method, address, answer)
	}
	return string(answer), err
}

// command returns the output of a command that is either done or has found nothing.
func (d *doors) command(ctx context.Context, n devnet.Node, input string, arguments ...string) (string, error) {
	const notFound = 1
	var output, complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, d.program, append(arguments, "--json", "--api", n.API)...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &output, &complaints
	err := cmd.Run()
	if err != nil && cmd.ProcessState.ExitCode() != notFound {
		return "", fmt.Errorf("%v: %w: %s", arguments, err, &complaints)
	}
	d.commandTime.Add(int64(cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()))
	return output.String(), nil
}
