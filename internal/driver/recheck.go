package driver

import "time"

// RecheckAddresses has the core ask peers where they see it.
func (d *Driver) RecheckAddresses() { d.step(func(now time.Time) { d.core.RecheckAddresses(now) }) }
