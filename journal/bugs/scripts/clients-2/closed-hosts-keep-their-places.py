#!/usr/bin/env python3
"""A14: a program closes its libp2p host and router and makes new ones, as after a change of settings, and provides its CID each time.
It does so nine times, or eight in the control."""
import sys; sys.dont_write_bytecode = True
from home import *

SOURCE = """package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"

	"github.com/ipfs/go-cid"
	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/libp2prouter"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/routing"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	network, err := lanternway.LoadNetwork("link")
	check(err)
	node, err := lanternway.Start(ctx, lanternway.Config{Dir: os.Args[1], Network: network, Listen: ":7399"})
	check(err)
	defer node.Close()
	for range os.Args[3] {
		serve(ctx, node)
	}
}

func serve(ctx context.Context, node *lanternway.Node) {
	var router *libp2prouter.Router
	h, err := libp2p.New(libp2p.Routing(func(h host.Host) (_ routing.PeerRouting, err error) {
		router, err = libp2prouter.New(node, h)
		return router, err
	}))
	check(err)
	defer h.Close()
	defer router.Close()
	content := cid.MustParse(os.Args[2])
	fmt.Println(h.ID(), router.Provide(ctx, content, true))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
"""


def story(w):
    open(w.path("main.go"), "w").write(SOURCE)
    json.dump({"Replace": {os.path.abspath("libp2prouter/guide/main.go"): w.path("main.go")}}, open(w.path("overlay.json"), "w"))
    subprocess.run(["go", "build", "-C", "libp2prouter", "-overlay", w.path("overlay.json"), "-o", w.path("guide"), "./guide"], check=True)
    found(w)
    open(w.path("link"), "w").write(w.member(1, "invite", "--host", "198.18.1.1").stdout)
    lines = w.run(*w.at[3], w.path("guide"), "data", random_cid(), "x" * (8 if CONTROL else 9)).stdout.splitlines()
    say("\n".join(lines))
    if "too many" in lines[-1]:
        return "the only host that runs is refused, for the sake of eight that have been closed"


main(story)
