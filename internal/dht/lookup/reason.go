package lookup

// A Reason is why a lookup could not be settled, or why its page may lack records.
type Reason uint8

// The reasons. Scripts depend on their names, so those never change.
const (
	// NoReason is that of a settled and complete answer.
	NoReason Reason = iota
	NoPeers
	UnverifiedNetwork
	WrongClock
	Overloaded
	NetworkSplit
	HoldersSilent
	HoldersCatchingUp
	HoldersLost
	SybilCluster
	NewerVersion
	JustExpired
	EarlierGap
	GatewaysSilent
)

var reasons = [...]struct{ name, sentence string }{
	NoReason: {},
	NoPeers:  {"no_peers", "No other peer answers this node, so it cannot tell what the network holds."},
	UnverifiedNetwork: {"unverified_network",
		"This node has yet to confirm that the peers it knows are the real network."},
	WrongClock: {"wrong_clock",
		"This machine's clock disagrees with its peers', so it cannot tell which records are live."},
	Overloaded: {"overloaded", "Peers answer too late or are too busy, or this machine's link is full."},
	NetworkSplit: {"network_split",
		"Too few of all members answer. If the network is split, the rest may have other or newer records."},
	HoldersSilent: {"holders_silent",
		"Too few of the peers that hold this key have answered, and the others may have newer records."},
	HoldersCatchingUp: {"holders_catching_up",
		"The peers that hold this key have been away or are new, and have yet to catch up."},
	HoldersLost: {"holders_lost",
		"A founder has lost its store, and no member from before that has been heard since."},
	SybilCluster: {"under_attack",
		"Fake peers crowd around this key, and too few of its real holders have answered."},
	NewerVersion: {"newer_version", "There are signs of a newer version, which no holder has delivered."},
	JustExpired:  {"just_expired", "A record has only just expired, and its renewal may be on its way."},
	EarlierGap: {"earlier_gap",
		"An earlier page may have lacked some records, so begin again without a cursor."},
	GatewaysSilent: {"gateways_silent",
		"Not every gateway has answered, and one that has not may know of newer records."},
}

// Reasons returns all but NoReason.
func Reasons() (all []Reason) {
	for r := NoReason + 1; int(r) < len(reasons); r++ {
		all = append(all, r)
	}
	return all
}

// String returns the name of r for programs, such as "holders_silent". That of NoReason is empty.
func (r Reason) String() string { return reasons[r].name }

// Sentence explains r to a user.
func (r Reason) Sentence() string { return reasons[r].sentence }
