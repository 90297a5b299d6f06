package driver

import "time"

// AskedInVain is as in the core.
func (d *Driver) AskedInVain() (asked time.Duration) {
	d.step(func(now time.Time) { asked = d.core.AskedInVain(now) })
	return asked
}
