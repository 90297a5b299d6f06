package record

import "testing"

func TestTheLevelsShareOutTheSaltedHomes(t *testing.T) {
	next := Home(1)
	for level := 1; level <= Levels; level++ {
		for _, h := range Level(level) {
			if h != next || LevelOf(h) != level {
				t.Fatalf("home %d is in level %d, and said to be in %d", h, level, LevelOf(h))
			}
			next++
		}
	}
	if next != MaxHome+1 || LevelOf(0) != 0 || LevelOf(next) <= Levels {
		t.Errorf("the levels end before home %d", next)
	}
}
