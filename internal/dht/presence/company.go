package presence

// Unlisted counts the peers whose heartbeats w is getting, and who are not members: strangers cannot reach them.
// While there are no more members than a peer has witnesses, those are all such peers in the network.
func (w *Witness) Unlisted() (count int) {
	for _, peer := range w.watched {
		_, listedSince := w.members.Get(peer.position)
		if peer.unlisted && !listedSince && w.env.Since(peer.heard) < Lifetime {
			count++
		}
	}
	return count
}
