package plan

import "time"

// scheduleWatchers has peers begin to watch the most popular keys, during the first third of the measured time.
func (w *writer) scheduleWatchers() {
	l, dice := w.Scenario.Load, w.dice("watchers", 0)
	if l.Watchers == 0 {
		return
	}
	w.at(w.From, func() {
		peers := sample(dice, w.up.members, l.Watchers)
		for i := range l.Watchers {
			peer := peers[i%len(peers)]
			w.at(w.From+w.Scenario.Duration/3*time.Duration(i)/time.Duration(l.Watchers), func() {
				keys := min(max(l.WatchedKeys, 1), len(w.live.members))
				if keys > 0 && w.ready(peer) && w.addressOf[w.live.members[i%keys]] == Nobody {
					step := w.lookupOf(w.live.members[i%keys])
					step.Do, step.Peer = Watch, peer
					w.write(step)
				}
			})
		}
	})
}
