package egress

import "testing"

// The last release of protocol 3 still noted where such a program had been published, and held its new keys unsigned.
func TestAnUpgradePublishesNothingThatWasWithheldForAFirewallMark(t *testing.T) {
	const (
		source = `"sources": {"a": {"program": "client@user54321", "user": 54321, "port": 6881}}, "latest": {}, `
		own    = `"sightings": [{"program": "client@user54321", "port": 6881, "cover": "marks"}], `
		others = `"sightings": [{"program": "client@user54321", "port": 7000, "cover": "marks"}], `
		word   = `"confirmations": [{"program": "client@user54321", "doubt": {"kind": "left-vpn"}, "prefixes": ["HOME/32"]}], `
		marked = `"pasts": {"a": {"at": ["HOME"], "cover": "marks"}}`
		plain  = `"pasts": {"a": {"at": ["HOME"]}}`
	)
	for _, c := range []struct {
		text               string
		hasRule, published bool
	}{
		{own + marked, true, false},
		{own + plain, false, false},
		{own + word + plain, false, true},
		{others + plain, false, true},
	} {
		plainStory(t, func(m *machine) {
			m.change(func() { m.selective = c.hasRule })
			m.upgrade("{"+source+c.text+"}", "a")
			m.seenAt(home)
			if c.published {
				m.expect("a", at(home))
			} else {
				m.expect("a", suspended)
			}
		})
	}
}
