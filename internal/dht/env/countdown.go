package env

// A Countdown calls Then once it has been started, and all that was added to it has been done.
type Countdown struct {
	Then    func()
	left    int
	started bool
}

// Add adds one more thing to wait for.
func (c *Countdown) Add() (done func()) {
	c.left++
	return func() {
		c.left--
		if c.started && c.left == 0 {
			c.Then()
		}
	}
}

// Start says that all has been added.
func (c *Countdown) Start() {
	done := c.Add()
	c.started = true
	done()
}
