package main

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// maxUnwritten is how many saved records may wait for the file. Further ones are left out of it.
const maxUnwritten = 8192

// A receiptLog writes down the receipts of all that a node saves, so that the promise of 8 receipts can be checked
// for a list of keys too. It writes on a goroutine of its own, since a file that is stuck must not stop the node.
type receiptLog struct {
	queue   chan *api.Proof
	dropped atomic.Int64
	written chan struct{}
}

func openReceiptLog(path string, log *slog.Logger) (*receiptLog, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("cannot open the file for receipts: %w", err)
	}
	l := &receiptLog{queue: make(chan *api.Proof, maxUnwritten), written: make(chan struct{})}
	go l.write(file, log)
	return l, nil
}

// write empties the queue until it meets nil.
func (l *receiptLog) write(file *os.File, log *slog.Logger) {
	defer close(l.written)
	defer file.Close()
	// After a failed write, lineBreak ends whatever part of its line the disk has taken.
	lineBreak, warned := "", false
	for proof := <-l.queue; proof != nil; proof = <-l.queue {
		line, _ := json.Marshal(proof) // A Proof always has a form in JSON.
		n, err := fmt.Fprintf(file, "%s%s\n", lineBreak, line)
		if err == nil {
			lineBreak = ""
		} else if n > 0 {
			lineBreak = "\n"
		}
		incomplete := err != nil || l.dropped.Load() > 0
		if incomplete && !warned {
			log.Warn("some receipts could not be written; the records are saved all the same", "file", file.Name())
			warned = true
		}
	}
}

func (l *receiptLog) add(saved lanternway.Saved) {
	proof := &api.Proof{At: time.Now(), Signed: saved.Record.Signed}
	for _, rc := range saved.Receipts {
		proof.Receipts = append(proof.Receipts, api.Receipt{Peer: rc.Peer, Signature: rc.Signature[:], Lot: []byte(rc.Lot)})
	}
	select {
	case l.queue <- proof:
	default:
		l.dropped.Add(1)
	}
}

// close gives the file a second to take what is waiting.
func (l *receiptLog) close() {
	go func() { l.queue <- nil }()
	select {
	case <-l.written:
	case <-time.After(time.Second):
	}
}
