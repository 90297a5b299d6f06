package ipfs

import (
	"testing"
)

func FuzzProvide(f *testing.F) {
	f.Add(`{"ID": "12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA", "Keys": ["bafkqaaa"], "Addrs": ["/ip4/192.0.2.7/tcp/4001"]}`, "mAAAA")
	f.Fuzz(func(t *testing.T, payload, signature string) {
		signed := signedProvide{Schema: "bitswap", Signature: signature, Payload: []byte(payload)}
		if _, err := signed.check(); err == nil {
			t.Error("it has taken a call that nobody has signed")
		}
	})
}
