package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/torrent"
	"github.com/lanternway/lanternway/internal/gateway/tracker"
	"github.com/lanternway/lanternway/internal/usertext"
)

const (
	passwordVariable = "LANTERNWAY_CLIENT_PASSWORD"
	// announcesAtOnce is how many libtorrent has in progress. That many to an address
	// that it cannot reach keep all others waiting.
	announcesAtOnce = 50
	// A client's queue of announces is taken to be empty when none has come in releaseGap, or after releaseRounds of those.
	releaseGap, releaseRounds = 2 * time.Second, 30
)

// programs are the BitTorrent clients that can be attached.
var programs = map[string]struct {
	open func(torrent.Remote) torrent.Client
	// at is where its remote control is by default, and setting is what turns that on.
	at, setting string
	// bound says that it binds its sockets to network interfaces, even when it has not been told to.
	bound bool
}{
	"qbittorrent":  {torrent.QBittorrent, "http://127.0.0.1:8080", "Web UI", runtime.GOOS == "linux"},
	"transmission": {torrent.Transmission, "http://127.0.0.1:9091", "remote access", false},
}

func attachCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attach qbittorrent|transmission [URL]",
		Short: "Add this node's tracker to a running BitTorrent client's torrents",
		Long: `Add this node's tracker to the torrents of a running qBittorrent or Transmission.
Every member can then see that you have them. Private torrents are left alone,
and other trackers stay. It waits until torrents are published, or names what
in the client stops that. Run it again after adding torrents, and when a magnet
link's metadata has come.

URL is where the client's Web UI or remote access is, by default
http://127.0.0.1:8080 for qBittorrent and http://127.0.0.1:9091 for Transmission.
With --user, it reads the password from standard input, unless that is in $` + passwordVariable + `.
One of qBittorrent's API keys will do as the password. If a proxy in front of it
has another login, put that in the URL.`,
		Args: takes(cobra.RangeArgs(1, 2)), ValidArgs: []string{"qbittorrent", "transmission"},
	}
	cmd.AddCommand(attachKuboCommand())
	c := newClient(cmd)
	user := cmd.Flags().String("user", "", "log in to the client as `NAME`")
	announceURL := cmd.Flags().String("tracker", "", "the `URL` at which the client reaches the tracker, if it is on another machine or in a container")
	certificate := cmd.Flags().String("certificate", "", "trust the client's own HTTPS certificate, if it has this SHA-256 `FINGERPRINT`")
	undo := cmd.Flags().Bool("undo", false, "take the tracker off instead, and withdraw what it has published for this client")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		name := strings.ToLower(args[0])
		program, known := programs[name]
		if !known {
			return usageError(cmd, fmt.Errorf("%q is not a client that can be attached", args[0]))
		}
		remote, err := remoteAt(append(args, program.at)[1], *user)
		if err != nil {
			return err
		}
		remote.Certificate = *certificate
		result, announceAt, err := c.attach(ctx, attachment{name, remote, *announceURL, *undo})
		if err != nil {
			return err
		}
		if err := c.print(result, nil, func() { printAttached(result, announceAt, *undo) }); err != nil || *undo {
			return cmp.Or(err, shortfall(result))
		}
		return cmp.Or(c.offerToConfirm(ctx, name), shortfall(result))
	}
	return cmd
}

// An attachment is a wish to add the tracker to the torrents of one of the programs, or to take it off.
type attachment struct {
	program string
	remote  torrent.Remote
	// announceURL is empty unless the user has chosen one.
	announceURL string
	undo        bool
}

// attach also returns the URL that the client has for the tracker.
func (c *client) attach(ctx context.Context, a attachment) (result torrent.Result, announceURL string, err error) {
	name, program, at, announceURL := a.program, programs[a.program], a.remote.URL, a.announceURL
	opened := program.open(a.remote)
	status, err := c.Status(ctx)
	if err != nil {
		return result, "", err
	}
	// The machine may have nodes of other communities too, and their trackers are not ours to touch.
	onLoopback, onInterfaces, usual := withoutPassword(c.URL)+tracker.Path, boundTrackerURL(status), "http://"+api.DefaultAddr+tracker.Path
	ours := []string{onLoopback}
	peer, answers := trackerAt(ctx, onInterfaces)
	interfaces, _ := net.InterfaceAddrs() // With none, the client gets the URL on loopback.
	if peer == "" || peer == status.Peer.String() {
		ours = append(ours, onInterfaces)
		if program.bound && answers && canBindFor(onInterfaces, interfaces) {
			announceURL = cmp.Or(announceURL, onInterfaces)
		}
	}
	if peer, _ := trackerAt(ctx, usual); peer == status.Peer.String() {
		ours = append(ours, usual)
	}
	if announceURL == "" && !a.undo {
		if _, answers := trackerAt(ctx, onLoopback); !answers {
			err = fmt.Errorf("the node's tracker would turn away a client that asks at %s", onLoopback)
			return result, "", hintedError{err,
				"give the URL with the node's token, as in --tracker '" + onLoopback + "?token=TOKEN'"}
		}
	}
	announceURL = cmp.Or(announceURL, onLoopback)

	byToken := strings.Contains(announceURL, "token=")
	if a.undo {
		result, err = torrent.Detach(ctx, opened, func(url string) bool {
			isOurs := url == announceURL || slices.Contains(ours, url) || c.isTrackerOf(ctx, status, url)
			if isOurs && strings.Contains(url, "token=") {
				byToken = true
			}
			return isOurs
		})
	} else {
		expect := func(names map[lanternway.Key]string) { _ = c.SetNames(ctx, names) } // They are given again below.
		result, err = torrent.Attach(ctx, opened, announceURL, ours, expect)
	}
	// A client whose port is left to chance takes one for each interface, and its settings have none of them.
	ports := []uint16{result.Port}
	if control, _ := strconv.ParseUint(at.Port(), 10, 16); door.IsThisMachine(at.Hostname()) {
		if taken := door.PortsOf(name, uint16(control)); len(taken) > 0 {
			ports = taken
		}
	}
	if err := c.release(ctx, name, c.machineAt(ctx, at.Hostname(), byToken), ports, result); err != nil {
		return result, "", hintedError{err, "it is safe to run this again"}
	}
	c.setNames(ctx, result.Names)
	// A client that is stuck on the tracker's old address proves nothing until it has been restarted.
	result.NeedsRestart = result.Replaced >= announcesAtOnce
	if err == nil && !a.undo && !result.NeedsRestart {
		err = result.Prove(ctx, opened, c.witnessFor(name, result.Port))
		c.explainObstacle(ctx, &result)
		return result, announceURL, err
	}
	switch untrusted, isUntrusted := errors.AsType[*torrent.CertificateError](err); {
	case isUntrusted:
		err = hintedError{err, "if that certificate is the client's own, add --certificate " + untrusted.Fingerprint}
	case errors.Is(err, torrent.ErrLogin):
		err = hintedError{err,
			"give the user name of its " + program.setting + " with --user, and the password when asked"}
	case errors.Is(err, torrent.ErrRefused):
		err = hintedError{err, "allow this machine and that host name in the settings of its " + program.setting}
	case err != nil:
		err = hintedError{err,
			"is it running, with its " + program.setting + " turned on at " + at.Host + "? It is safe to run this again"}
	}
	return result, announceURL, err
}

// release ends the client's announces of the torrents that have lost the tracker, since clients do not tell a tracker that is
// taken off. They do go on with the announces that they have queued, so it looks again until no more have come.
func (c *client) release(ctx context.Context, program string, from []netip.Addr, ports []uint16, r torrent.Result) error {
	if len(r.Detached) == 0 {
		return nil
	}
	for round := range releaseRounds {
		released := 0
		for part := range slices.Chunk(r.Detached, api.MaxBatch) {
			for _, port := range ports {
				answer, err := c.Release(ctx, api.Release{Keys: part, Program: program, Port: port, From: from})
				if err != nil {
					return err
				}
				released += answer.Released
			}
		}
		if released == 0 && (round > 0 || r.Changed+r.Cleared == 0) {
			break
		}
		time.Sleep(releaseGap)
	}
	return nil
}

// machineAt returns [api.Release.From] for a client whose remote control is at host. One that is
// reached on this machine and yet needs the token is in a container, whose address is not known.
func (c *client) machineAt(ctx context.Context, host string, byToken bool) []netip.Addr {
	node, err := url.Parse(c.URL)
	switch {
	case err != nil:
		return nil
	case !door.IsThisMachine(host) && host != node.Hostname():
		ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		if slices.ContainsFunc(ips, func(ip netip.Addr) bool { return door.IsThisMachine(ip.Unmap().String()) }) {
			return nil
		}
		return ips
	case byToken, door.IsThisMachine(host) && !door.IsThisMachine(node.Hostname()):
		return nil
	}
	return []netip.Addr{netip.IPv6Loopback()}
}

// remoteAt returns a client's remote control. With a user, a login in the URL is a proxy's.
func remoteAt(text, user string) (torrent.Remote, error) {
	text = usertext.Clean(text)
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	at, err := url.Parse(text)
	if err != nil {
		return torrent.Remote{}, err
	}
	at.RawQuery, at.Fragment = "", "" // It may be as it stands in the browser.
	password, set := os.LookupEnv(passwordVariable)
	if user != "" && !set {
		password, err = askPassword(user)
	}
	remote := torrent.Remote{URL: *at}
	if user != "" {
		remote.Proxy, remote.URL.User = at.User, url.UserPassword(user, password)
	}
	return remote, err
}

// askPassword reads a line from standard input, which a terminal does not show.
func askPassword(user string) (string, error) {
	stdin := int(os.Stdin.Fd())
	if !term.IsTerminal(stdin) {
		lines := bufio.NewScanner(usertext.NewReader(os.Stdin))
		lines.Scan()
		return lines.Text(), lines.Err()
	}
	fmt.Fprintf(os.Stderr, "Password for %s: ", user)
	defer fmt.Fprintln(os.Stderr)
	typed, err := term.ReadPassword(stdin)
	return string(typed), err
}

// canBindFor reports whether libtorrent would have a socket for a URL from boundTrackerURL. It skips 0.0.0.0 on a
// machine that has IPv4 only on loopback.
func canBindFor(boundURL string, interfaces []net.Addr) bool {
	return !strings.Contains(boundURL, "//0.0.0.0:") || slices.ContainsFunc(interfaces, func(a net.Addr) bool {
		link, err := netip.ParsePrefix(a.String())
		return err == nil && link.Addr().Is4() && !link.Addr().IsLoopback()
	})
}

// boundTrackerURL returns where a client reaches the tracker from a socket that is bound to an interface.
// Linux takes 0.0.0.0 to mean that socket's own address, so the URL outlasts a VPN's changes of address.
func boundTrackerURL(s api.Status) string {
	family, port := path.Split(s.Listen) // Such as /ip4/10.8.0.2/udp/ and 7500.
	host := path.Base(strings.TrimSuffix(family, "/udp/"))
	if net.ParseIP(host).IsUnspecified() {
		host = "0.0.0.0"
	}
	return "http://" + net.JoinHostPort(host, port) + tracker.Path
}

// withoutPassword keeps a token out of torrents and their magnet links, unless the user asks for it with --tracker.
func withoutPassword(text string) string {
	at, err := url.Parse(text)
	if err != nil {
		return text
	}
	at.User = nil
	return at.String()
}

// isTrackerOf reports whether a URL, such as one that was given with --tracker, leads to a node's tracker.
// It asks only at the node's ports, and only on this machine or where the node's API is.
func (c *client) isTrackerOf(ctx context.Context, s api.Status, text string) bool {
	at, err := url.Parse(text)
	node, _ := url.Parse(c.URL)
	if err != nil || node == nil || at.Path != tracker.Path || at.Port() != node.Port() && at.Port() != path.Base(s.Listen) {
		return false
	}
	if host := at.Hostname(); host != node.Hostname() && !door.IsThisMachine(host) {
		return false
	}
	peer, _ := trackerAt(ctx, text)
	return peer == s.Peer.String()
}

// trackerAt returns the key of the node whose tracker is at a URL, if it says, and whether anything answers there.
// A node that keeps to loopback has no tracker on its own port.
func trackerAt(ctx context.Context, url string) (peer string, answers bool) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", false
	}
	response, err := new(http.Transport).RoundTrip(r)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	return response.Header.Get(tracker.PeerHeader), response.StatusCode == http.StatusOK
}

func printAttached(r torrent.Result, announceURL string, undone bool) {
	if undone {
		results.printf("Took the tracker off %s.\n", count(r.Changed, "torrent"))
	} else {
		results.printf("Added %s to %s; %d had it already.\n",
			withoutSecrets(announceURL), count(r.Changed, "torrent"), r.Unchanged)
	}
	if r.NeedsRestart {
		results.println("Restart the client, or it may spend some minutes more on announces to the tracker's old address.")
		results.println("Then run this again, to see that its torrents are published.")
	}
	if r.Private > 0 {
		results.printf("Left alone %s.\n", count(r.Private, "private torrent"))
	}
	if r.Cleared > 0 {
		results.printf("Took the tracker off %s that had got it before that was known.\n", count(r.Cleared, "private torrent"))
	}
	if r.Waiting > 0 {
		results.printf("Run this again for %s when the metadata has come. Until then it may be private, and is not published as a seed.\n", count(r.Waiting, "magnet link"))
	}
	if r.Unread > 0 {
		results.printf("Left alone %s, until the metadata says whether it is private.\n", count(r.Unread, "magnet link"))
	}
	printProof(r.Proof)
}
