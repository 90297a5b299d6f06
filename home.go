package lanternway

import (
	"cmp"
	"fmt"
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/host/portmap"
)

// Values for Config.UploadCap, in bytes a second.
const (
	// DefaultUploadCap fits within a line of one megabit, and is a ceiling that an
	// ordinary node stays far below.
	DefaultUploadCap = 100_000
	// MinUploadCap is the least that a node can work with.
	MinUploadCap = rpc.MinCap
	// NoUploadCap lets a node send as fast as it is asked to.
	NoUploadCap = -1
)

// A PortMapping says how strangers are to get through a home router.
type PortMapping string

// The ways to get through. Whichever is chosen, the node finds out for itself
// whether strangers reach it, and works as a client if they do not.
const (
	// MapOff leaves the router alone. So does the zero PortMapping.
	MapOff PortMapping = "off"
	// MapAuto asks the router by NAT-PMP, PCP or UPnP, unless the network is private.
	MapAuto PortMapping = "auto"
	// MapManual says that the router has been set to forward the node's port, so
	// there is no need to ask it. The node behaves as with MapOff.
	MapManual PortMapping = "manual"
)

// A Mapping is the Protocol by which a router has agreed to forward a port and
// the External address that it gave, or else the Err that says why it has not.
type Mapping = portmap.Mapping

// ErrNoRouter is the Err of a Mapping if the machine is not behind a home router.
var ErrNoRouter = portmap.ErrNoRouter

// Values for Config.StoreSize, in bytes.
const (
	// DefaultStoreSize is room for 1.1 million usual records, of which one owner can have a million.
	DefaultStoreSize = dht.DefaultStoreSize
	// MinStoreSize is the least that 10,000 identities cannot fill, and MaxStoreSize is room for 6 million records.
	MinStoreSize, MaxStoreSize = 82 << 20, storage.MaxQuota
)

func (cfg Config) checkHome() error {
	if size := cmp.Or(cfg.StoreSize, DefaultStoreSize); size < MinStoreSize || size > MaxStoreSize {
		return fmt.Errorf("a store's size must be from %d to %d MiB", MinStoreSize>>20, MaxStoreSize>>20)
	}
	if cfg.UploadCap > 0 && cfg.UploadCap < MinUploadCap {
		return fmt.Errorf("an upload cap must be at least %d kB/s", MinUploadCap/1000)
	}
	if m := cfg.PortMapping; m != "" && m != MapOff && m != MapAuto && m != MapManual {
		return fmt.Errorf("port mapping is %s, %s or %s, and not %q", MapAuto, MapManual, MapOff, m)
	}
	return nil
}

// uploadCap returns the cap that applies, or 0.
func (cfg Config) uploadCap(network *Network) int {
	if cfg.UploadCap == 0 && !network.Private {
		return DefaultUploadCap
	}
	return max(cfg.UploadCap, 0)
}

func (cfg Config) home(network *Network, listen netip.AddrPort) driver.Home {
	if cfg.Interface != "" {
		return driver.Home{}
	}
	return driver.Home{
		MapPort: cfg.PortMapping == MapAuto && !network.Private && !listen.Addr().IsLoopback(),
		MDNS:    cfg.MDNS && !listen.Addr().IsLoopback(),
	}
}
