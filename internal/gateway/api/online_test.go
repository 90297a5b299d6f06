package api

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
)

func TestAskingWhoIsOnlineKeepsTheOrderOfThoseWhoAre(t *testing.T) {
	testnet, clients := startNetwork(t, 10)
	for _, owner := range clients[1:3] {
		ask(t, owner, "PUT "+sample, "").is(t, 200)
	}
	if body := ask(t, clients[0], "GET "+sample, "").is(t, 200).body; strings.Contains(body, "online") {
		t.Errorf("nobody asked who is online: %s", body)
	}
	ask(t, clients[0], "GET "+sample+"?online=perhaps", "").is(t, 400)

	body := ask(t, clients[0], "GET "+sample+"?online=true", "").is(t, 200).body
	checkDocument(t, "Answer", body)
	owners := each(decode[Answer](t, body).Records, func(r Record) lanternway.PeerKey { return r.Owner })
	if want := []lanternway.PeerKey{testnet.Nodes[1].Key(), testnet.Nodes[2].Key()}; !slices.Equal(owners, want) || strings.Contains(body, `"online":false`) {
		t.Errorf("got %s", body)
	}
}

func TestAPresenceIsTrueFalseOrNull(t *testing.T) {
	for presence, want := range map[lanternway.Presence]string{lanternway.Online: "true", lanternway.Offline: "false", lanternway.Unknown: "null"} {
		document, _ := json.Marshal(recordFrom(lanternway.Record{Presence: presence, Signed: []byte{1}}))
		checkDocument(t, "Record", string(document))
		if !strings.Contains(string(document), `"online":`+want) || decode[Record](t, string(document)).Online != Presence(presence) {
			t.Errorf("%s is %s", presence, document)
		}
	}
}
