package egress

import "testing"

func TestAWishTakesEvidenceAndLeavesAProgramsLeasesAlone(t *testing.T) {
	plainStory(t, func(m *machine) {
		leased := m.hold(fromKubo(m.callFrom("127.0.0.1", "0.0.0.0"), "0.0.0.0:6881"))
		wish := fromKubo(m.callFrom("127.0.0.1", "127.0.0.1"), "127.0.0.1:6881")
		wish.Reads = true
		unseen, _ := m.Admit(m.t.Context(), wish)
		for source, want := range map[string]bool{leased: true, unseen: false, "": false} {
			if m.Publishes(m.t.Context(), source) != want {
				m.t.Errorf("the source %q passes: %t", source, !want)
			}
		}
	})
}
