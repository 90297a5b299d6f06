#!/usr/bin/env python3
"""P1, P3: a program has one lasting host, which provides a CID. Five further hosts on its node provide the same CID and are closed.
Another member asks for five providers, as guides/libp2p.md does. The control has two further hosts."""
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
		for range os.Args[3:] {
			brief, err := libp2p.New()
			check(err)
			its, err := libp2prouter.New(node, brief)
			check(err)
			check(its.Provide(ctx, content, true))
			check(its.Close())
			check(brief.Close())
		}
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
    host = w.start(*w.at[3], w.path("guide"), "provide", cid, *["host"] * (2 if CONTROL else 5))
    need("the hosts provide", lambda: "provided by" in open(host.log).read(), 120)
    time.sleep(5)
    fetched = w.run(*w.at[4], w.path("guide"), "fetch", cid).stdout
    say(open(host.log).read()[-70:], fetched)
    if "true" not in fetched:
        return "the reader is given only hosts that have ended, and not the one that runs"


main(story)
