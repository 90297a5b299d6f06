package folder

// copies are the files that have one sum. Most sums have one, and that of the empty file may have thousands.
type copies struct {
	// least has the first path in order, or is nil if that must be worked out again.
	least  *file
	others map[*file]struct{}
}

// with returns c, which may be nil, with one more file.
func (c *copies) with(f *file) *copies {
	if c == nil {
		return &copies{least: f}
	}
	if c.others == nil {
		c.others = map[*file]struct{}{}
	}
	if c.least != nil && f.path() < c.least.path() {
		c.least, f = f, c.least
	}
	c.others[f] = struct{}{}
	return c
}

// remove reports whether none is left.
func (c *copies) remove(f *file) (empty bool) {
	delete(c.others, f)
	if c.least == f {
		c.least = nil
	}
	return c.least == nil && len(c.others) == 0
}

// first does not depend on the order in which files were hashed, so a key keeps its URL from one run to the next.
func (c *copies) first() *file {
	if c.least == nil {
		for f := range c.others {
			if c.least == nil || f.path() < c.least.path() {
				c.least = f
			}
		}
		delete(c.others, c.least)
	}
	return c.least
}
