#!/usr/bin/env python3
"""A14: the program of guides/libp2p.md provides a CID, and is restarted five times. Another member runs the same program to fetch it.
In the control it is restarted once."""
import sys; sys.dont_write_bytecode = True
from home import *

SOURCE = """package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"time"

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
	var router *libp2prouter.Router
	h, err := libp2p.New(libp2p.Routing(func(h host.Host) (_ routing.PeerRouting, err error) {
		router, err = libp2prouter.New(node, h)
		return router, err
	}))
	check(err)
	defer h.Close()
	defer router.Close()
	content := cid.MustParse(os.Args[2])
	if os.Args[1] == "provide" {
		check(router.Provide(ctx, content, true))
		fmt.Println("provided by", h.ID())
		<-ctx.Done()
		return
	}
	for provider := range router.FindProvidersAsync(ctx, content, 5) {
		dial, cancel := context.WithTimeout(ctx, 5*time.Second)
		fmt.Println(provider.ID, len(provider.Addrs), "addresses, connected:", h.Connect(dial, provider) == nil)
		cancel()
	}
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
    cid = random_cid()
    for run in range(int(os.environ.get("RUNS", 2 if CONTROL else 6))):
        run and w.stop(host, signal.SIGINT)
        host = w.start(*w.at[3], w.path("guide"), "provide", cid)
        need("the host provides", lambda: "provided by" in open(host.log).read(), 90)
    time.sleep(65)
    fetched = w.run(*w.at[4], w.path("guide"), "fetch", cid).stdout
    say(open(host.log).read()[-70:], fetched)
    if "true" not in fetched:
        return "the reader is given only hosts that have ended, and not the one that runs"


main(story)
