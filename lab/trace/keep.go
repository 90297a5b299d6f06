// Package trace keeps what is needed to find the cause of a wrong result after a real run, and puts it together.
//
// Only the checker can tell which results were wrong, and only once it has every machine's history. So each machine
// keeps the accounts of all its lookups in its data folder, and Pick later copies out the few that matter. The nodes'
// logs are small, and all go into the machine's output.
package trace

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway/lab/history"
)

// The files of a trace. Each has one JSON value a line, but for the last.
const (
	accountsName = "accounts.jsonl"
	WrongName    = "wrong.jsonl"
	PickedName   = "picked.jsonl.gz"
	LogsName     = "logs.jsonl.gz"
	TextName     = "trace.txt"
)

// An Account is what a lookup said of itself, as with --explain.
type Account struct {
	history.CallID
	Problem string        `json:"problem,omitempty"`
	Asks    []history.Ask `json:"asks,omitempty"`
	// Earlier is added by Pick if there are no asks, as in a spot check. It is the reader's last whole reading of the key.
	Earlier *Account `json:"earlier,omitempty"`
}

// Accounts is a machine's file of them. It is safe for concurrent use.
type Accounts struct{ *os.File }

// OpenAccounts opens the file in a data folder, and empties it unless the run is being resumed.
func OpenAccounts(data string, resumed bool) (*Accounts, error) {
	mode := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if !resumed {
		mode |= os.O_TRUNC
	}
	file, err := os.OpenFile(filepath.Join(data, accountsName), mode, 0o600)
	if err != nil {
		return nil, err
	}
	// This ends a line that a power cut has torn.
	if _, err := file.WriteString("\n"); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Accounts{file}, nil
}

// Keep adds an account.
func (a *Accounts) Keep(account Account) error { return json.NewEncoder(a).Encode(account) }

// MostPicked bounds the accounts that one machine hands over, which keeps them to about half a megabyte.
const MostPicked = 1000

// Pick copies the accounts of the wrong results' lookups from a data folder into the folder out. It returns how many
// it has copied, and how many more there were. Those of the earlier results go first.
func Pick(wrong []history.Wrong, data, out string) (picked, left int, err error) {
	rank, readers := map[history.CallID]int{}, map[string]bool{}
	for i, w := range slices.Backward(wrong) {
		for _, id := range w.Lookups {
			rank[id], readers[fmt.Sprintf(`{"peer":%d,"key":%d,`, id.Peer, id.Key)] = i, true
		}
	}
	file, err := os.Open(filepath.Join(data, accountsName))
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	var accounts []Account
	lastReading := map[string]*Account{}
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, 1<<30)
	for lines.Scan() {
		// To decode every line would keep all the machines for longer.
		var a Account
		reader, _, _ := bytes.Cut(lines.Bytes(), []byte(`"start"`))
		if !readers[string(reader)] || json.Unmarshal(lines.Bytes(), &a) != nil {
			continue
		}
		if len(a.Asks) > 0 {
			lastReading[string(reader)] = &a
		} else {
			a.Earlier = lastReading[string(reader)]
		}
		if _, wanted := rank[a.CallID]; wanted {
			accounts = append(accounts, a)
		}
	}
	slices.SortStableFunc(accounts, func(a, b Account) int { return rank[a.CallID] - rank[b.CallID] })
	picked = min(len(accounts), MostPicked)
	return picked, len(accounts) - picked, errors.Join(lines.Err(), write(out, PickedName, accounts[:picked]))
}

// A log is all that one node wrote, over all its starts.
type log struct {
	Peer history.PeerID `json:"peer"`
	Text string         `json:"text"`
}

// mostLogged bounds one log. A longer one loses its middle.
const mostLogged = 32 << 10

// BundleLogs copies every file PEER.log from the folder nodes into one file in the folder out.
func BundleLogs(nodes, out string) error {
	entries, err := os.ReadDir(nodes)
	if err != nil {
		return err
	}
	var logs []log
	for _, entry := range entries {
		name, isLog := strings.CutSuffix(entry.Name(), ".log")
		peer, err := strconv.ParseInt(name, 10, 32)
		if !isLog || err != nil {
			continue
		}
		text, err := os.ReadFile(filepath.Join(nodes, entry.Name()))
		if err != nil {
			return err
		}
		l := log{history.PeerID(peer), string(text)}
		if len(text) > mostLogged {
			l.Text = l.Text[:mostLogged/2] + "\n[...]\n" + l.Text[len(text)-mostLogged/2:]
		}
		logs = append(logs, l)
	}
	return write(out, LogsName, logs)
}

// WriteWrong saves the checker's list in the folder out.
func WriteWrong(out string, wrong []history.Wrong) error { return write(out, WrongName, wrong) }

// ReadWrong reads the file that WriteWrong made.
func ReadWrong(path string) ([]history.Wrong, error) { return read[history.Wrong](path) }

func write[T any](dir, name string, values []T) error {
	var text bytes.Buffer
	var to io.Writer = &text
	zip := gzip.NewWriter(&text)
	if filepath.Ext(name) == ".gz" {
		to = zip
	}
	err := os.MkdirAll(dir, 0o750)
	for _, v := range values {
		err = errors.Join(err, json.NewEncoder(to).Encode(v))
	}
	if to == zip {
		err = errors.Join(err, zip.Close())
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, name), text.Bytes(), 0o600))
}

func read[T any](path string) (values []T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var from io.Reader = file
	if filepath.Ext(path) == ".gz" {
		from, err = gzip.NewReader(file)
	}
	for in := json.NewDecoder(from); err == nil && in.More(); {
		var v T
		err = in.Decode(&v)
		values = append(values, v)
	}
	if err != nil {
		return nil, &os.PathError{Op: "read", Path: path, Err: err}
	}
	return values, nil
}
