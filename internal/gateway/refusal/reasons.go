package refusal

import (
	"errors"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// A Reason is a kind of refusal.
type Reason struct {
	// Code is for scripts and metrics. docs/guides/troubleshooting.md lists them.
	Code string
	// Fix tells the node's owner what to do.
	Fix string
}

// ErrMayBePrivate is why a torrent that was attached as a bare magnet link is not published as a seed.
var ErrMayBePrivate = errors.New(
	`others cannot find you until "lanternway attach" has been run again, and has seen that this torrent is public`)

// ErrNoPort is why a BitTorrent client that announces port 0 or 1 is not published.
var ErrNoPort = errors.New(
	"this client takes no connections, as behind a proxy, so the node will not publish its address for it")

// ErrNotHeld is why an announce is not published that its own client has not borne out.
var ErrNotHeld = errors.New("the client takes no peers for this torrent, so a stranger may have forged the announce")

// reasons are tried in order, and the last takes every other error.
var reasons = []struct {
	err error
	// passes marks a cause that goes away by itself, after which the node publishes the key without being asked again.
	passes bool
	Reason
}{
	{lease.ErrFull, false, Reason{
		"full", `Publish the rest with "lanternway provide", which takes folders of torrents and lists of CIDs. ` +
			`Have Kubo provide only the first block of what is pinned, with Provide.Strategy set to "roots".`,
	}},
	{lease.ErrLeftOut, false, Reason{"record-full", "Provide those keys with fewer addresses."}},
	{lease.ErrCrowded, false, Reason{
		"too-many-programs", `If some of the others have gone, run "lanternway withdraw" for the key, ` +
			"and have the rest ask again.",
	}},
	{lanternway.ErrSuperseded, false, Reason{
		"superseded", `Run "ipfs name publish" again, with a higher number as --sequence.`,
	}},
	{ErrNoPort, false, Reason{
		"no-port", "It still gets peers. To be found as well, it must listen at a port, without a proxy.",
	}},
	{ErrNotHeld, false, Reason{
		"not-held", `If the torrent is yours, run "lanternway attach", or let the node connect to the client, and have it announce again.`,
	}},
	{ErrMayBePrivate, false, Reason{"may-be-private", `Run "lanternway attach" again.`}},
	{door.ErrToken, false, Reason{"token", "If the program is yours, give it the token from the node's token file."}},
	{door.ErrForbidden, false, Reason{
		"forbidden", "If the program is yours, have it call 127.0.0.1, or start the node with --token-file.",
	}},
	{lanternway.ErrInvalid, false, Reason{"invalid", "Correct the request, or the settings of the program that sends it."}},
	{lanternway.ErrDisk, true, Reason{"disk", "Free some space on the disk that has the node's data folder."}},
	{lanternway.ErrBusy, true, Reason{"busy", "Make fewer calls at once, or raise --upload-cap."}},
	{lanternway.ErrNotSaved, true, Reason{"not-saved", "See the other findings, and then have the program ask again."}},
	{nil, false, Reason{"other", "See the program's own log, and then have it ask again."}},
}

// reasonOf returns an index into reasons.
func reasonOf(err error) int {
	last := len(reasons) - 1
	for i, r := range reasons[:last] {
		if errors.Is(err, r.err) {
			return i
		}
	}
	return last
}
