package ipfs

import "net/http"

// Reads returns the part of a router that only looks up. It has no leases, and knows of no attached Kubo.
func Reads(node Node) http.Handler {
	rt := New(node, nil, nil)
	reads := http.NewServeMux()
	for _, kind := range []string{"providers/", "peers/", "ipns/"} {
		reads.Handle("GET "+Path+kind, rt)
	}
	return reads
}
