
// Nobody on that side is short of its roll any more, and its five old members are over two fifths of it.
func TestNewcomersWhoFillASmallSidesListAgainDoNotLetItSave(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	w.setApart(w.nodes[:5])
	w.run(45 * time.Minute)
	for range 7 {
		w.add().start()
	}
	w.run(5 * time.Minute)
	if w.nodes[1].saves(lasting(0, 1)) {
		t.Errorf("five of 12 have saved a record. The other seven deny it: %v", w.nodes[11].denies(content(0)))
	}
}
