package wire

// A Purpose says why a request was made. Both ends count their traffic by it,
// so that a volunteer can see what the node's bandwidth is spent on.
type Purpose uint8

// Everything but lookups and publishes is upkeep.
const (
	ForLookup  Purpose = iota // a client's lookup, and what follows from it
	ForPublish                // a client's publish or withdrawal
	ForTable                  // joining, and keeping track of the other members
	ForRenewal                // keeping the peer's own records alive, or an owner's as its delegate
	ForRepair                 // keeping other owners' records alive

	Purposes = iota // how many there are
)

// Background reports whether such work can wait. Users' calls cannot, nor can keeping track of the members, which they go by.
func (p Purpose) Background() bool { return p >= ForRenewal }

func (p Purpose) String() string {
	return [Purposes]string{"lookup", "publish", "table", "renewal", "repair"}[p]
}
