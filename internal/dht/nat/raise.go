package nat

import "math/bits"

// A raiseVote has a bit for each of the last 64 polls, which is set if that member's network file asks for more
// work than ours. It takes more than half of them, which a fifth who lie have once in 100 million times.
type raiseVote uint64

func (v raiseVote) carried() bool { return bits.OnesCount64(uint64(v)) > 32 }

// Outdated reports whether most members have a network file with a raise of the difficulty that ours lacks.
func (m *Monitor) Outdated() bool { return m.raise.carried() }

// compareDifficulty only warns. If a vote could set the peer to work, a majority of liars could keep it working for ever.
func (m *Monitor) compareDifficulty(theirs uint8) {
	known := m.raise.carried()
	if m.raise <<= 1; theirs > m.env.Rules.FinalDifficulty() {
		m.raise |= 1
	}
	if m.raise.carried() && !known {
		m.env.Warn("most members have a newer network file, which raises the difficulty; get a new link or file, and restart with it")
	}
}
