package record

// Levels is how many levels of salted homes a key has. They have 4, 16, 64 and 256 homes.
//
// When a key's home is crowded, its records are also kept at salted homes. A writer fills one level after
// another until at most a quarter of one is crowded, and a reader samples its way up until it finds
// homes that are not. Crowding a home takes an attacker 200 IDs, so 10,000 run out before the levels do.
const Levels = 4

// Level returns the homes of a level, which is from 1 to Levels.
func Level(level int) []Home {
	homes := make([]Home, 1<<(2*level))
	for i := range homes {
		homes[i] = Home((len(homes)-1)/3 + i)
	}
	return homes
}

// LevelOf returns the level of a home. It is 0 for the key's own, and above Levels for one that does not exist.
func LevelOf(home Home) (level int) {
	for first := 1; level <= Levels && int(home) >= first; first = 4*first + 1 {
		level++
	}
	return level
}
