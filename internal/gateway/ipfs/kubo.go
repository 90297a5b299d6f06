package ipfs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
)

// KuboFileName is that of the file in the data folder which has the attached Kubo.
const KuboFileName = "kubo.json"

// A Kubo is one that the user has attached. The node uses its RPC API to have it dial, and to give it relays.
type Kubo struct {
	// ID is its peer ID.
	ID string `json:"id"`
	// API is where its RPC API is, on loopback.
	API netip.AddrPort `json:"api"`
	// Secret is the bearer token that attach has made for the node, if the RPC API needs one.
	Secret string `json:"secret,omitempty"`
	// ListFolders says that it announces only the roots of its pins, and that the node is to add what is in them.
	ListFolders bool `json:"list_folders,omitempty"`
	// Relays are those that it has been given. OwnRelays are the user's, and stay among them.
	Relays    []string `json:"relays,omitempty"`
	OwnRelays []string `json:"own_relays,omitempty"`
	// IsRelay says that it serves others as one, and so needs none.
	IsRelay bool `json:"is_relay,omitempty"`
	// Sought are the keys for which it has lately found providers, the latest first.
	Sought []lanternway.Key `json:"sought,omitempty"`
}

// attachment has the attached Kubo, which is zero if there is none.
type attachment struct {
	// changing is held for the whole of a change, and mu only to read or replace kubo.
	changing, mu sync.Mutex
	path         string
	kubo         Kubo
}

func (a *attachment) get() Kubo {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.kubo
}

func (a *attachment) set(k Kubo) error {
	err := files.Replace(a.path, 0o600, func(f *os.File) error { return json.NewEncoder(f).Encode(k) })
	if err != nil {
		return fmt.Errorf("%w: %w", lanternway.ErrDisk, err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.kubo = k
	return nil
}

// RememberKuboIn reads the attached Kubo from the file at path, and keeps it there from now on.
// It must come before any request. After an error none is attached.
func (rt *Router) RememberKuboIn(path string) error {
	rt.attached.path = path
	text, err := files.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var k Kubo
	if err := json.Unmarshal(text, &k); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	rt.attached.kubo = k
	return nil
}

// AttachKubo takes a Kubo with the Relays that it has now, in place of any other. It returns the settings that it
// should have for relays, by their names in "ipfs config".
func (rt *Router) AttachKubo(ctx context.Context, k Kubo) (map[string]any, error) {
	id, err := parsePeerID(k.ID)
	if err != nil {
		return nil, err
	}
	if _, ok := id.peerKey(); !ok {
		return nil, invalid(`Kubo's key must be Ed25519; "ipfs key rotate" makes one`)
	}
	if !k.API.Addr().IsLoopback() || k.API.Port() == 0 {
		return nil, invalid("Kubo's RPC API must be at a fixed port on loopback, such as 127.0.0.1:5001")
	}
	if _, err := parseAddresses(k.Relays); err != nil {
		return nil, err
	}
	rt.attached.changing.Lock()
	defer rt.attached.changing.Unlock()
	k.ID, k.OwnRelays = id.String(), rt.attached.get().usersAmong(k.Relays)
	if earlier := rt.attached.get(); earlier.ID == k.ID {
		k.Sought = earlier.Sought
	}
	k.Relays = rt.chooseRelays(ctx, k)
	return k.relaySettings(), rt.attached.set(k)
}

// DetachKubo forgets the attached Kubo, and returns the settings that take away the relays which the node gave it.
// If k has an ID, it does so only for that Kubo, and goes by the Relays that k has now.
func (rt *Router) DetachKubo(k Kubo) (map[string]any, error) {
	rt.attached.changing.Lock()
	defer rt.attached.changing.Unlock()
	attached := rt.attached.get()
	if k.ID == "" {
		k = attached
	}
	if k.ID == "" || k.ID != attached.ID {
		return map[string]any{}, nil
	}
	return Kubo{Relays: attached.usersAmong(k.Relays)}.relaySettings(), rt.attached.set(Kubo{})
}

const (
	// rpcTime is ample for Kubo to answer, and longer than it tries to dial by QUIC.
	rpcTime = 10 * time.Second
	// maxRPCReply is more than any reply that the node asks for.
	maxRPCReply = 1 << 20
)

// rpcTransport takes no proxy from the environment, and follows no redirect.
var rpcTransport = &http.Transport{DisableKeepAlives: true}

// call runs one of Kubo's commands, and decodes its answer into reply.
func (k Kubo) call(ctx context.Context, command string, args url.Values, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, rpcTime)
	defer cancel()
	return k.await(ctx, command, args, reply)
}

// await is call for a command that may take any time.
func (k Kubo) await(ctx context.Context, command string, args url.Values, reply any) error {
	body, err := k.open(ctx, command, args)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(io.LimitReader(body, maxRPCReply)).Decode(reply)
}

// RPCCommands are all that the node asks of Kubo.
var RPCCommands = []string{
	"config", "id", "key/list", "ls", "pin/ls", "routing/reprovide", "swarm/addrs/listen", "swarm/connect",
}

var (
	errCommand  = errors.New("the command has failed")
	errPassword = errors.New(`the attached Kubo wants a password; stop it, and run "lanternway attach kubo" again`)
)

// open returns the output of a command.
func (k Kubo) open(ctx context.Context, command string, args url.Values) (io.ReadCloser, error) {
	at := url.URL{Scheme: "http", Host: k.API.String(), Path: "/api/v0/" + command, RawQuery: args.Encode()}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, at.String(), nil)
	if err != nil {
		return nil, err
	}
	if k.Secret != "" {
		request.Header.Set("Authorization", "Bearer "+k.Secret)
	}
	response, err := rpcTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusForbidden {
		return nil, errPassword
	}
	var failure struct{ Message string }
	_ = json.NewDecoder(io.LimitReader(response.Body, maxRPCReply)).Decode(&failure) // Else there is the status.
	return nil, fmt.Errorf("%s: %w: %s", command, errCommand, cmp.Or(failure.Message, response.Status))
}

// isRunning reports whether k is the program at its API's port, which another Kubo may have taken.
func (k Kubo) isRunning(ctx context.Context) bool {
	var reply struct{ ID string }
	return k.ID != "" && k.call(ctx, "id", nil, &reply) == nil && reply.ID == k.ID
}

// reprovide has k repeat its round now, if it is running, and returns when that is over. Kubo has deprecated the
// command and offers no other, so the status shows a failure.
func (rt *Router) reprovide(ctx context.Context, k Kubo) {
	if !k.isRunning(ctx) {
		return
	}
	err := k.await(ctx, "routing/reprovide", nil, new(any))
	if errors.Is(err, errCommand) && ctx.Err() == nil {
		rt.Refusals.Note(fmt.Errorf("some of Kubo's files may be unpublished until its next round: %w", err))
	}
}

func (k Kubo) hasKey(ctx context.Context, name PeerID) bool {
	var reply struct{ Keys []struct{ ID string } }
	_ = k.call(ctx, "key/list", nil, &reply) // If it does not say, the call is judged as any other Kubo's.
	for _, key := range reply.Keys {
		if id, _ := parsePeerID(key.ID); id == name {
			return true
		}
	}
	return false
}

// listening returns where k listens by plain TCP and by plain QUIC, or nothing if it does not say.
func (k Kubo) listening(ctx context.Context) (addresses []multiaddr.Multiaddr) {
	var reply struct{ Strings []multiaddr.Multiaddr }
	if !k.isRunning(ctx) || k.call(ctx, "swarm/addrs/listen", nil, &reply) != nil {
		return nil
	}
	for _, a := range reply.Strings {
		if isTCP := len(a) == 2 && a[1].Code() == multiaddr.P_TCP; isTCP || isQUIC(a) {
			addresses = append(addresses, a)
		}
	}
	return addresses
}

func isQUIC(a multiaddr.Multiaddr) bool { return len(a) == 3 && a[2].Code() == multiaddr.P_QUIC_V1 }
