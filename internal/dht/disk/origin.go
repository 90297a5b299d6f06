package disk

// These keys are on the shelf Peers. Their entries come from outside the core, and tell a starting peer what its disk
// is. The peer deletes them once it has written down what follows, so a crash in between only tells it again.
const (
	CopiedKey   = "copied"
	FoundingKey = "founding"
)

// Copied returns the entry that says whether the disk is a copy, such as a backup, and not the one that the peer last
// wrote to. A copy may lack anything that the peer has signed or seen since it was made.
func Copied(copied bool) Entry { return flag(CopiedKey, copied) }

// Founding returns the entry that says whether the peer founds a community, so that there are no earlier records to
// miss.
func Founding(founding bool) Entry { return flag(FoundingKey, founding) }

// flag returns an entry that is deleted unless it is set.
func flag(key string, set bool) Entry {
	if !set {
		return Entry{Shelf: Peers, Key: key}
	}
	return Entry{Shelf: Peers, Key: key, Value: "1"}
}
