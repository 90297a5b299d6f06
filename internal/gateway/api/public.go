package api

import (
	"net/http"

	"github.com/lanternway/lanternway"
)

// This file has what the public gateway shares with the node's own API, so that both speak alike.

// AnswerOf returns a's records and cursor in JSON's terms, without what they say of this node's router and traffic.
func AnswerOf(a lanternway.Answer) Answer {
	public := answerFrom(lanternway.Answer{Records: a.Records, Next: a.Next, Reason: a.Reason, Attacked: a.Attacked})
	for i := range public.Records {
		r := &public.Records[i]
		r.Reach, r.Obstacle, r.Advice = "", "", ""
	}
	return public
}

// PointerOf returns a pointer's record in JSON's terms.
func PointerOf(label string, r lanternway.Record) Pointer { return pointerFrom(label, r, Report{}) }

// QueryIn reads the parameters of a lookup.
func QueryIn(r *http.Request) (lanternway.Query, error) {
	q, _, err := readQuery(r)
	return q, err
}

// ContentIn reads the path value called key.
func ContentIn(r *http.Request) (lanternway.Content, error) { return contentIn(r) }

// AsksToWatch reads the parameter watch.
func AsksToWatch(r *http.Request) (bool, error) { return asksToWatch(r) }

func viaGateways(p patient) *Finding {
	if !p.ViaGateways {
		return nil
	}
	return &Finding{
		"via-gateways", levelWarning, "Looking up through gateways",
		"No peer answers by UDP, so lookups go through the network's public gateways, whose records this node verifies. " +
			"The gateways see which keys it asks for. Nothing can be published meanwhile.",
		"Let UDP out of this machine and its network, or check that the VPN is up.",
	}
}
