// Package lanternway runs a node of a Lanternway network: a lookup network
// without servers, where peers say which content they have and where they can
// be reached, and anyone can find that out through strangers who may lie.
//
// [Start] a [Node] on a [Network]. [Node.Provide] saves a signed record under a
// content [Key], and [Node.Find] returns the records of everyone who provides
// it. [StartTestnet] gives a whole private network to try this on.
//
// A lookup never returns a forged or expired record, nor an older version than
// the node has seen before, which it remembers in its data folder. It may fail
// with [ErrNotFound] or [ErrTimedOut] instead. A record counts as saved only once
// 8 of the 20 peers closest to its key have signed a [Receipt] for it.
package lanternway

import (
	"errors"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/store"
	"github.com/lanternway/lanternway/internal/host/udp"
)

// The ways in which a call can fail. Test for them with [errors.Is]. An error
// can be several at once, such as not saved, timed out and no peers.
var (
	// ErrNotFound means that the peers who would hold a live record have none.
	ErrNotFound = dht.ErrNotFound
	// ErrTimedOut means that the call reached its own deadline or its context's.
	ErrTimedOut = dht.ErrTimedOut
	// ErrNotSaved means that too few peers signed. The record may yet be seen.
	ErrNotSaved = dht.ErrNotSaved
	// ErrFewHolders comes with ErrNotSaved if the network has fewer than 8 members that strangers can reach,
	// or so many are silent that those who signed may all be fakes, or be the smaller side of a partition.
	// Lookups return the record all the same, and the node saves it once there are enough, if it is still live.
	ErrFewHolders = dht.ErrFewHolders
	// ErrObstructed comes with both of those if fake peers crowd around the key and will not sign. The record is
	// then in the key's other homes, where lookups find it.
	ErrObstructed = dht.ErrObstructed
	// ErrNotUndone comes with the failure of a call for once that may take effect all the same. Either it set a pointer
	// whose new value readers may have seen, or the disk could not note the failure.
	ErrNotUndone = dht.ErrNotUndone
	// ErrAlone means that the node is the first of its network, and nobody has joined it yet.
	ErrAlone = dht.ErrAlone
	// ErrNoPeers means that the node is cut off from the network.
	ErrNoPeers = dht.ErrNoPeers
	// ErrInvalid means that the caller's input is at fault.
	ErrInvalid = dht.ErrInvalid
	// ErrDisk means that the node could not write down what it must remember.
	ErrDisk = dht.ErrDisk
	// ErrBusy means that too many calls are in progress, or that the node is overloaded and could not have finished this one in time.
	// A withdrawal, or an offer that is renewed, is then published in the background.
	ErrBusy = dht.ErrBusy
	// ErrClosed means that the node was closed.
	ErrClosed = dht.ErrStopped
)

// The ways in which Start can fail, beside a *FileError. Each comes wrapped in
// a message that says what to do.
var (
	// ErrFolderInUse means that another node runs in the data folder.
	ErrFolderInUse = store.ErrInUse
	// ErrCorrupt means that the store in the data folder is damaged.
	ErrCorrupt = store.ErrCorrupt
	// ErrNewerFolder means that the data folder was written by a later release, and that this one cannot read it.
	ErrNewerFolder = store.ErrNewer
	// ErrPortTaken means that another program has the UDP port.
	ErrPortTaken = udp.ErrPortTaken
	// ErrOtherNetwork means that the data folder is for another network.
	ErrOtherNetwork = dht.ErrOtherNetwork
	// ErrNoNetwork means that neither the Config nor the data folder names one.
	ErrNoNetwork = errors.New("no network to join")
)

// A FileError has the Path of a bad network or identity file, the Line if
// there is one to blame, and the Err that says what is wrong.
type FileError = files.Error
