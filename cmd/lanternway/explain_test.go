package main

import (
	"os"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func Example_explain() {
	step := func(peer byte, path, by int, asked, took float64, named int, outcome string) api.Step {
		return api.Step{
			Peer: lanternway.PeerKey{peer, peer, peer, peer}, Address: "/ip4/192.0.2.7/udp/7500",
			Path: path, By: by, AskedMS: asked, TookMS: took, Named: named, Outcome: outcome,
		}
	}
	explain(os.Stdout, api.Report{Cost: api.Traffic{Packets: 9, Bytes: 5200}, Steps: []api.Step{
		step(0xaa, 0, -1, 0, 80, 24, "routed"),
		step(0xbb, 1, -1, 0, 0, 0, "silent"),
		step(0xff, 2, -1, 0, 70, 24, "routed"),
		step(0xcc, 0, 0, 80, 35, 0, "lied"),
		step(0xdd, 0, 0, 80, 90, 0, "stale"),
		step(0xaa, 2, 2, 80, 75, 0, "routed"),
		step(0xee, 2, 2, 80, 60, 0, "held"),
	}})
	// Output:
	// PATH  ASKED AT  PEER      ADDRESS                  NAMED BY   REPLY IN  WHAT CAME OF IT
	// 1     0 ms      aaaaaaaa  /ip4/192.0.2.7/udp/7500  our table  80.0 ms   named 24 peers near the key
	//       80 ms     cccccccc  /ip4/192.0.2.7/udp/7500  aaaaaaaa   35.0 ms   LIED: it sent a forgery, or claimed what it could not show
	//       80 ms     dddddddd  /ip4/192.0.2.7/udp/7500  aaaaaaaa   90.0 ms   had only an older version
	// 2     0 ms      bbbbbbbb  /ip4/192.0.2.7/udp/7500  our table  -         SILENT: gone, blocked from here, or stalling
	// 3     0 ms      ffffffff  /ip4/192.0.2.7/udp/7500  our table  70.0 ms   named 24 peers near the key
	//       80 ms     aaaaaaaa  /ip4/192.0.2.7/udp/7500  ffffffff   75.0 ms   had nothing
	//       80 ms     eeeeeeee  /ip4/192.0.2.7/udp/7500  ffffffff   60.0 ms   had the answer
	//
	// Asked 6 peers (7 questions: 1 held, 1 lied, 3 routed, 1 silent, 1 stale), for 9 packets, 5.2 kB.
}
