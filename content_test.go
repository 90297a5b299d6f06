package lanternway

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/multiformats/go-multiaddr"
)

const (
	emptyCID   = "bafybeihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku"
	emptyCIDv0 = "QmdfTbBqBPQ7VNxZEYEj14VmRuZBkqFbiwReogJgS1zR1n"
	magnet     = "magnet:?xt=urn:btih:" + infoHash
)

func TestAKeyIsReadAsItComesOutOfABrowserAMailOrAPhone(t *testing.T) {
	for want, texts := range map[string][]string{
		emptySHA256: {
			" " + emptySHA256 + "\r\n", "\ufeff" + emptySHA256, "\u202a" + emptySHA256 + "\u202c", emptySHA256 + "\u00a0",
			emptySHA256[:30] + "\u200b" + emptySHA256[30:], emptySHA256[:30] + "\u00ad" + emptySHA256[30:],
			`"` + emptySHA256 + `",`, "“" + emptySHA256 + "”", "`" + emptySHA256 + "`", "(" + emptySHA256 + ").", emptySHA256 + ".",
			"sha256:" + emptySHA256, "SHA-256: " + emptySHA256, "0x" + emptySHA256,
			"/ipfs/" + emptyCID, "/ipfs/" + emptyCIDv0 + "/", "ipfs://" + emptyCID, "Ipfs://" + emptyCIDv0 + "/",
			"ipfs://ipfs/" + emptyCIDv0, "dweb:/ipfs/" + emptyCID, "B" + emptyCID[1:], strings.ToUpper(emptyCID),
			"https://ipfs.example/ipfs/" + emptyCIDv0, "<https://gateway.ipfs.example/ipfs/" + emptyCID + "#top>",
			"https://" + emptyCID + ".ipfs.example.org/", "http://" + emptyCID + ".ipfs.localhost:8080/",
			"https://mail.example/?url=" + url.QueryEscape("https://ipfs.example/ipfs/"+emptyCID) + "&data=1",
			"https://ipfs.example/ipfs/" + emptyCID[:20] + "\r\n> " + emptyCID[20:],
		},
		infoHash: {
			"YEX6DQDLXISUVHOJ6UM3GNNKPQJWPKEK", "Yex6dqdlxisuvhoj6um3gnnkpqjwpkek", "urn:btih:" + infoHash,
			"urn:sha1:YEX6DQDLXISUVHOJ6UM3GNNKPQJWPKEK", "C12FE1C0 6BBA254A 9DC9F519 B335AA7C 1367A88A",
			"c1:2f:e1:c0:6b:ba:25:4a:9d:c9:f5:19:b3:35:aa:7c:13:67:a8:8a",
			"M" + magnet[1:], strings.ToUpper(magnet), "<" + magnet + ">", magnet + ".", magnet + "/", magnet + "#x",
			"magnet://?xt=urn:btih:" + infoHash, "Magnet: ?xt=urn:btih:" + infoHash, "magnet:?xt=urn%3Abtih%3A" + infoHash,
			url.QueryEscape(magnet), "magnet:?tr=a&amp;xt=urn:btih:" + infoHash, magnet[:40] + "\r\n" + magnet[40:],
			"[the film](" + magnet + ")", `<a class="x" href="` + magnet + `">film</a>`,
			"magnet:?xt=urn:ed2k:31d6cfe0d16ae931b73c59d7e0c089c0&xt=urn:btih:" + infoHash,
		},
		infoHash + " " + emptySHA256[:40]: {
			"magnet:?xt.1=urn:btih:" + infoHash + "&xt.2=urn:btmh:1220" + emptySHA256,
			"magnet:?xt=urn:btmh:1220" + emptySHA256 + "&amp;xt=urn:btih:" + infoHash,
		},
	} {
		for _, text := range texts {
			if c, err := ParseContent(text); fmt.Sprint(c.Keys) != "["+want+"]" {
				t.Errorf("%q is %v, want %s; error: %v", text, c.Keys, want, err)
			}
		}
	}
}

func TestALinksNameIsKept(t *testing.T) {
	for text, want := range map[string]string{
		magnet + "&dn=Rain;Shine":                               "Rain;Shine",
		magnet + "&dn=100% cotton":                              "100% cotton",
		magnet + "&dn=Two+words%21":                             "Two words!",
		"(" + magnet + "&dn=Film (1928))":                       "Film (1928)",
		magnet + "&amp;dn=Mr.&amp;tr=x":                         "Mr.",
		"https://ipfs.example/ipfs/" + emptyCID + "?filename=a": "a",
	} {
		if c, err := ParseContent(text); c.Name != want {
			t.Errorf("%q is called %q, want %q; error: %v", text, c.Name, want, err)
		}
	}
}

func TestWhatOnlyLooksLikeAKeyIsRefusedWithTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		"d41d8cd98f00b204e9800998ecf8427e":                               "32 digits",
		"abcdef234567abcdef234567abcdef23":                               "32 digits",
		emptySHA256[:40] + "...":                                         "shortened",
		emptySHA256[:40] + "…":                                           "shortened",
		"sha256:" + emptySHA256[:40]:                                     "cut short",
		infoHash + " " + emptySHA256[:24]:                                "not 64 or 40",
		infoHash + ".torrent":                                            "not 64 or 40",
		magnet[:50]:                                                      "cut short",
		magnet + "&xt=urn:btmh:1220" + emptySHA256[:50]:                  "cut short",
		"/ipfs/" + emptyCID + "/film.mkv":                                "inside the folder",
		"https://" + emptyCID + ".ipfs.example/a":                        "inside the folder",
		"ipns://" + emptyCID:                                             "IPNS",
		"k51qzi5uqu5dlvj2baxnqndepeb86cbk3ng7n3i46uzyxzyqj2xjonzllnv0v8": "IPNS",
		"https://example.org/film.torrent":                               "download",
	} {
		c, err := ParseContent(text)
		if expect(t, err, ErrInvalid); !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is %v: %v; want a word of %q", text, c, err, cause)
		}
	}
}

func TestAHybridTorrentIsFoundUnderEitherHash(t *testing.T) {
	t.Parallel()
	nodes := testnet(t, 9).Nodes
	hybrid, err := ParseContent(magnet + "&xt=urn:btmh:1220" + emptySHA256)
	check(t, err)
	reader := nodes[8]
	_, err = reader.FindContent(t.Context(), hybrid, Query{})
	expect(t, err, ErrNotFound)

	// Three have version 1 only, three have both, and two have version 2 only.
	offer := Offer{Addresses: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/192.0.2.7/tcp/6881")}}
	for i, providers := range [][]*Node{nodes[:6], nodes[3:8]} {
		for _, n := range providers {
			_, err := n.Provide(t.Context(), hybrid.Keys[i], offer)
			check(t, err)
		}
	}
	for _, limit := range []int{1, 3, 6, 20} {
		owners, records := map[PeerKey]bool{}, 0
		for q, more := (Query{Limit: limit}), true; more; more = q.Cursor != "" {
			page, err := reader.FindContent(t.Context(), hybrid, q)
			if check(t, err); len(page.Records) > limit {
				t.Errorf("a page of %d has %d records", limit, len(page.Records))
			}
			for _, r := range page.Records {
				owners[r.Owner] = true
			}
			q.Cursor, records = page.Next, records+len(page.Records)
		}
		if len(owners) != 8 || records != 8 {
			t.Errorf("pages of %d have %d records of %d owners, want 8", limit, records, len(owners))
		}
	}
}

func TestSeveralLinksAreNotTakenForOne(t *testing.T) {
	const hash = "c12fe1c06bba254a9dc9f519b335aa7c1367a88a"
	const link = "magnet:?xt=urn:btih:" + hash + "&dn=A film"
	other := strings.Repeat("1", 40)
	next := "magnet:?xt=urn:btih:" + other
	for _, text := range []string{link + next, link + " " + next, link + "\n" + next, link + " " + other, link + link + next} {
		if c, err := ParseContent(text); err == nil || !strings.Contains(err.Error(), "several") {
			t.Errorf("%q is %v (%v)", text, c, err)
		}
	}
}
