//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
)

// A door is one of the ways to ask.
type door struct {
	// ask returns the outcome of one question. pid is the process that answers it.
	ask   func(question) string
	pid   int
	close func()
}

func (r *rig) openDoor(s step) (door, error) {
	addr := r.subject.api
	if s.args["at"] == "other" {
		addr = r.holders[0].api
	}
	name := s.word("door", "providers")
	if name == "gateway" {
		addr = gatewayAddr
	}
	p := pool{addr, make(chan connection, maxOpen)}
	d := door{pid: r.subject.process.Pid, close: p.close}
	switch name {
	case "providers", "gateway":
		d.ask = func(q question) string { return r.askJSON(p, "/v1/providers/"+q.key, q) }
	case "router":
		d.ask = func(q question) string { return r.askJSON(p, "/routing/v1/providers/f01551114"+q.key, q) }
	case "announce":
		d.ask = func(q question) string { return r.announce(p, q) }
		return d, r.confirmClient(d)
	case "go":
		return r.embed(s)
	default:
		return d, errors.New("there is no such door")
	}
	return d, nil
}

func (r *rig) askJSON(p pool, path string, q question) string {
	code, body := p.get(path)
	if code != http.StatusOK && code != http.StatusNotFound {
		return fmt.Sprint("http-", code)
	}
	var a answer
	if code == http.StatusOK && json.Unmarshal(body, &a) != nil {
		return "unreadable"
	}
	return r.judgeAnswer(a, q.port)
}

func (r *rig) announce(p pool, q question) string {
	hash, _ := hex.DecodeString(q.key) // It is our own.
	code, body := p.get(fmt.Sprintf(
		"/announce?info_hash=%s&peer_id=-LW0001-000000000000&port=%d&uploaded=1&downloaded=1&left=100&compact=1&key=1",
		strings.ReplaceAll(url.QueryEscape(string(hash)), "+", "%20"), clientPort))
	if code != http.StatusOK {
		return fmt.Sprint("http-", code)
	}
	for _, trouble := range []string{"failure reason", "lookup failed", "cannot find you"} {
		if bytes.Contains(body, []byte(trouble)) {
			return strings.ReplaceAll(trouble, " ", "-")
		}
	}
	_, rest, _ := bytes.Cut(body, []byte("5:peers"))
	digits, rest, _ := bytes.Cut(rest, []byte(":"))
	size, _ := strconv.Atoi(string(digits)) // An answer without peers is judged as that.
	var got []string
	for peers := rest[:min(size, len(rest))]; len(peers) >= 6; peers = peers[6:] {
		got = append(got, addressAt(net.IP(peers[:4]).String(), int(peers[4])<<8|int(peers[5])))
	}
	return r.judge(got, q.port)
}

// confirmClient does what a user with a VPN must, since the node takes the rig's TUN device for one.
func (r *rig) confirmClient(d door) error {
	absent := question{key: r.keyOf("first", 0)}
	d.ask(absent)
	return await("the client to be published", time.Minute, func() bool {
		var list struct {
			Programs []struct{ Name, Standing string }
		}
		r.subject.call("GET", "/v1/programs", nil, &list)
		for _, p := range list.Programs {
			r.subject.call("POST", "/v1/programs", map[string]any{"program": p.Name, "addresses": []string{r.subject.ip}}, nil)
		}
		return d.ask(absent) == right && len(list.Programs) > 0 && list.Programs[0].Standing == "published"
	})
}

// embed starts a node in this process, which is then held to the node's cores. So the load counts as its work too.
func (r *rig) embed(s step) (d door, err error) {
	network, err := lanternway.LoadNetwork(r.link)
	if err != nil {
		return d, err
	}
	place, ctx := r.newNode(r.members+1, "disk"), context.Background()
	n, err := lanternway.Start(ctx, lanternway.Config{
		Dir: place.dir, Network: network, Listen: place.ip + ":7500", Logger: slog.New(slog.DiscardHandler),
		UploadCap: lanternway.NoUploadCap, PortMapping: lanternway.MapOff,
	})
	if err != nil {
		return d, err
	}
	d = door{pid: os.Getpid(), close: func() { _ = errors.Join(n.Close(), pin(r.otherCores)) }}
	d.ask = func(q question) string {
		key, _ := lanternway.ParseKey(q.key) // It is our own.
		a, err := n.Find(ctx, key, lanternway.Query{})
		if errors.Is(err, lanternway.ErrBusy) {
			return "busy"
		} else if err != nil && !errors.Is(err, lanternway.ErrNotFound) {
			return "failed"
		}
		var got []string
		for _, found := range a.Records {
			for _, address := range found.Addresses {
				got = append(got, address.String())
			}
		}
		return r.judge(got, q.port)
	}
	serves := func() bool { return n.Summary().Role == lanternway.Serving }
	return d, errors.Join(await("the node to serve", joinTime, serves), pin(s.word("cores", r.ownCores)))
}

// A pool has the idle connections to an address. It costs the load far less than an http.Client would.
type pool struct {
	addr string
	idle chan connection
}

type connection struct {
	net.Conn
	in *bufio.Reader
}

// get returns a code of 0 if there was no answer.
func (p pool) get(path string) (code int, body []byte) {
	var c connection
	select {
	case c = <-p.idle:
	default:
		conn, err := net.DialTimeout("tcp4", p.addr, 12*time.Second)
		if err != nil {
			return 0, nil
		}
		c = connection{conn, bufio.NewReaderSize(conn, 2048)}
	}
	// If either of these fails, so does the read.
	_ = c.SetDeadline(time.Now().Add(15 * time.Second))
	_, _ = io.WriteString(c, "GET "+path+" HTTP/1.1\r\nHost: "+p.addr+"\r\nAccept: application/json\r\n\r\n")
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		c.Close()
		return 0, nil
	}
	body, err = io.ReadAll(response.Body)
	response.Body.Close()
	if err != nil || response.Close {
		c.Close()
	} else {
		p.idle <- c
	}
	return response.StatusCode, body
}

func (p pool) close() {
	for len(p.idle) > 0 {
		(<-p.idle).Close()
	}
}
