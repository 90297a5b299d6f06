package lease

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
)

// had gives the ledger the one offer that an earlier release had under a key.
func (s *story) had(i int, once bool, lifetime time.Duration, texts ...string) {
	offer := lanternway.Offer{Addresses: addresses(texts...), Lifetime: lifetime, Once: once}
	s.book.Load(s.T, key(i), leasetest.EarlierOffer(offer, time.Now().Add(lifetime)))
}

// lineOf returns a line of that release's file for the first key.
func lineOf(entry map[string]any) string {
	text, _ := json.Marshal(map[string]any{"owner": lanternway.PeerKey{}, "key": key(0), "entry": entry})
	return string(text) + "\n"
}

func filedLease(number, via string) map[string]any {
	return map[string]any{
		"door": "tracker", "client": number, "addresses": []string{port(number)}, "lifetime": time.Hour, "via": via,
		"since": time.Now(), "until": time.Now().Add(time.Hour),
	}
}

func besideTheUsers(leases ...map[string]any) string {
	hand := map[string]any{"addresses": []string{server}, "lifetime": time.Hour}
	return lineOf(map[string]any{"leases": leases, "taken": true, "hand": hand, "asked": time.Now()})
}

func (s *story) openWith(lines ...string) {
	s.Helper()
	os.WriteFile(s.path, []byte(strings.Join(lines, "")), 0o600)
	s.open()
	if _, err := os.Stat(s.path); !errors.Is(err, fs.ErrNotExist) {
		s.Errorf("the file is still there: %v", err)
	}
}

func TestTheFileOfProtocol2IsTakenApartOnce(t *testing.T) {
	tell(t, func(s *story) {
		s.had(0, false, time.Hour, server, port("1"), port("2"))
		file := []string{besideTheUsers(filedLease("9", "")), besideTheUsers(filedLease("1", ""), filedLease("2", "")), `{"owner":"torn`}
		s.openWith(file...)
		s.Release(key(0), Tracker, "1")
		s.says(server, port("2"))

		// A kill came before the file was removed.
		s.openWith(file...)
		s.says(server, port("2"))
		time.Sleep(time.Hour)
		s.says(server)
	})
}

func TestALeaseThatAnEarlierReleaseHadYetToPublishOrToWithdrawIsSeenTo(t *testing.T) {
	tell(t, func(s *story) {
		s.openWith(lineOf(map[string]any{"leases": []any{filedLease("1", "")}, "asked": time.Now()}))
		s.expect(time.Minute, "[/ip4/0.0.0.0/tcp/1] 1h0m0s")
	})
	tell(t, func(s *story) {
		s.had(0, true, time.Hour, port("1"))
		s.openWith(lineOf(map[string]any{"taken": true}))
		s.expect(time.Minute, "withdraw")
	})
}

func TestALeaseThatWasBoundToAnInterfaceWaitsForNewEvidence(t *testing.T) {
	tell(t, func(s *story) {
		s.had(0, false, time.Hour, server, port("1"))
		s.openWith(besideTheUsers(filedLease("1", "tun0")))
		if s.says(server); s.Sources()["unknown"] != 1 {
			s.Errorf("the sources are %v", s.Sources())
		}
	})
}

func TestAnyOtherLeaseOfAnEarlierReleaseCanBeSuspended(t *testing.T) {
	tell(t, func(s *story) {
		s.had(0, false, time.Hour, server, port("1"))
		s.openWith(besideTheUsers(filedLease("1", "")))
		s.Suspend(EarlierSource)
		s.says(server)
	})
	tell(t, func(s *story) {
		s.had(0, true, AnnounceLifetime, port("1"), "/ip6/::/tcp/1")
		s.open()
		s.Suspend(EarlierSource)
		s.says()
	})
}

func TestADamagedLineDoesNotLetAnEarlierOneUndoACall(t *testing.T) {
	tell(t, func(s *story) {
		s.had(0, false, time.Hour, "/dns/later")
		s.openWith(besideTheUsers(), "{\x00\n")
		s.says("/dns/later")
	})
}

func TestTheAnnouncesOfAReleaseWithoutAFileCanBeStopped(t *testing.T) {
	tell(t, func(s *story) {
		s.had(0, true, AnnounceLifetime, port("1"), "/ip6/::/tcp/1")
		s.had(1, true, AnnounceLifetime, port("1"))
		s.open()
		if !s.Release(key(0), Tracker, "1") || s.Release(key(1), Tracker, "1") {
			s.Error("the announce cannot be stopped, or a stop has ended the user's offer")
		}
		s.says()
	})
}

func TestTheUsersOfferIsNotTakenForAnAnnounceOnceTheFileIsGone(t *testing.T) {
	tell(t, func(s *story) {
		s.had(0, true, AnnounceLifetime, port("1"), "/ip6/::/tcp/1")
		s.openWith()
		if s.open(); s.Release(key(0), Tracker, "1") {
			s.Error("a stop has ended it")
		}
	})
}

func TestAnEarlierReleasesProvideGivesWayToTheSamePeersAndIsNeverCarried(t *testing.T) {
	const kubo, other = "/p2p/12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA", "/p2p/QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N"
	for once, want := range map[bool][]string{
		true:  {"/dns/new" + kubo, "/dns/b" + other},
		false: {"/dns/old" + kubo, "/dns/b" + other, "/dns/new" + kubo},
	} {
		tell(t, func(s *story) {
			s.had(0, once, time.Hour, "/dns/old"+kubo, "/dns/b"+other)
			s.open()
			time.Sleep(time.Minute)
			s.Hold(key(0), Lease{Door: Router, Client: path.Base(kubo), Addresses: addresses("/dns/new" + kubo), Lifetime: time.Hour})
			s.says(want...)
			if s.Carry(Router, path.Base(other), 0); s.On(key(0), Router)[0].Carried > 0 {
				s.Error("what may be the user's offer for once is prolonged")
			}
		})
	}
}
