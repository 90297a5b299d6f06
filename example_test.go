package lanternway_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
)

// One node says where a file can be had, and another finds that out.
func Example() {
	ctx := context.Background()
	net, err := lanternway.StartTestnet(ctx, 12)
	check(err)
	defer net.Close()
	alice, bob := net.Nodes[0], net.Nodes[1]

	key, err := lanternway.KeyOf(strings.NewReader("the contents of a file"))
	check(err)
	_, err = alice.Provide(ctx, key, lanternway.Offer{
		Addresses: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/192.0.2.7/tcp/6881")},
	})
	check(err)

	answer, err := bob.Find(ctx, key, lanternway.Query{})
	check(err)
	for _, r := range answer.Records {
		fmt.Println(r.Owner == alice.Key(), r.Addresses)
	}

	_, err = alice.Withdraw(ctx, key)
	check(err)
	_, err = bob.Find(ctx, key, lanternway.Query{})
	fmt.Println(errors.Is(err, lanternway.ErrNotFound))
	// Output:
	// true [/ip4/192.0.2.7/tcp/6881]
	// true
}

// A node joins a network and looks up where another peer is. A real program
// would get its Network from LoadNetwork, and keep its data folder.
func ExampleStart() {
	ctx := context.Background()
	net, err := lanternway.StartTestnet(ctx, 12)
	check(err)
	defer net.Close()

	dir, err := os.MkdirTemp("", "example")
	check(err)
	defer os.RemoveAll(dir)
	node, err := lanternway.Start(ctx, lanternway.Config{Dir: dir, Network: net.Network, Listen: "127.0.0.1:0"})
	check(err)
	defer node.Close()

	answer, err := node.FindPeer(ctx, net.Nodes[5].Key(), lanternway.Query{})
	check(err)
	ip, _ := multiaddr.SplitFirst(answer.Records[0].Addresses[0])
	fmt.Println(ip)
	// Output: /ip4/127.0.0.1
}

// Anyone who has the network file can check that a record was saved.
func ExampleReceipt_Verify() {
	ctx := context.Background()
	net, err := lanternway.StartTestnet(ctx, 12)
	check(err)
	defer net.Close()

	key, err := lanternway.ParseKey("c12fe1c06bba254a9dc9f519b335aa7c1367a88a")
	check(err)
	saved, err := net.Nodes[0].Provide(ctx, key, lanternway.Offer{Lifetime: time.Hour, Once: true})
	check(err)

	record, err := lanternway.ParseRecord(net.Network, saved.Signed)
	check(err)
	signers := map[lanternway.PeerKey]bool{}
	for _, receipt := range saved.Receipts {
		if receipt.Verify(net.Network, saved.Signed) {
			signers[receipt.Peer] = true
		}
	}
	fmt.Println(record.Provides(key), len(signers) >= 8)
	// Output: true true
}

func ExampleParseKey() {
	for _, s := range []string{
		"magnet:?xt=urn:btih:YEX6DQDLXISUVHOJ6UM3GNNKPQJWPKEK&dn=example",
		"bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku",
	} {
		key, err := lanternway.ParseKey(s)
		check(err)
		fmt.Println(key)
	}
	// Output:
	// c12fe1c06bba254a9dc9f519b335aa7c1367a88a
	// e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
