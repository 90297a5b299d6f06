package nat

// A raiseVote is on whether the members who are polled have a network file that asks for more work than ours. A majority
// of the latest polls would not do: a third who lie have that several times a day.
type raiseVote struct{ ballot[bool] }

func (v *raiseVote) carried() bool { return v.believed }

// Outdated reports whether most members have a network file with a raise of the difficulty that ours lacks.
func (m *Monitor) Outdated() bool { return m.raise.carried() }

// compareDifficulty only warns. If a vote could set the peer to work, a majority of liars could keep it working for ever.
func (m *Monitor) compareDifficulty(theirs uint8) {
	known := m.raise.carried()
	m.raise.cast(theirs > m.env.Rules.FinalDifficulty())
	if m.raise.carried() && !known {
		m.env.Warn("most members have a newer network file, which raises the difficulty; get a new link or file, and restart with it")
	}
}
