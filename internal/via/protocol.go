package via

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file has what a client and a gateway say to each other. docs/protocol/gateways.md specifies it.

// Path is where a gateway takes Questions.
const Path = "/v1/records/"

// NetworkHeader has the ID of the gateway's network, in every response.
const NetworkHeader = "Lanternway-Network"

// PageSize is how many live records a gateway gives at a time, and how many owners it can be asked about.
const PageSize = wire.MaxLimit

// A Question asks for a key's first page, for the page After a rank, or about some Owners.
// Its Key is a hash, so the gateway is told neither the content's own hash nor a pointer's label.
type Question struct {
	Key    record.Key
	Salt   uint32
	After  uint64
	Owners []record.Tag
}

// A Reply answers a Question. It has nothing about a record but its signed bytes.
type Reply struct {
	// Settled is true with the statuses 200 and 404. It tells them from those of any other server.
	Settled bool `json:"settled"`
	// Records are live. Those of a reply that is not settled are Unconfirmed.
	Records     []Signed `json:"records"`
	Unconfirmed []Signed `json:"unconfirmed,omitempty"`
	// Ended are withdrawals and expired versions.
	Ended []Signed `json:"ended,omitempty"`
	// More says that a first page does not have all owners. A later one says that by being full.
	More   bool   `json:"more,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// Signed is a record as its owner signed it.
type Signed struct {
	Signed []byte `json:"signed"`
}

// String returns what follows Path in q's URL.
func (q Question) String() string {
	switch {
	case len(q.Owners) > 0:
		var tags []string
		for _, tag := range q.Owners {
			tags = append(tags, fmt.Sprintf("%016x", uint64(tag)))
		}
		return q.Key.String() + "?owners=" + strings.Join(tags, ",")
	case q.After > 0:
		return fmt.Sprintf("%v?salt=%08x&after=%016x", q.Key, q.Salt, q.After)
	}
	return q.Key.String()
}

// ParseQuestion is the inverse of Question.String.
func ParseQuestion(key string, values url.Values) (q Question, err error) {
	b, err := hex.DecodeString(key)
	if err != nil || len(b) != record.KeySize {
		return q, errors.New("a record's key is 66 hex digits")
	}
	q.Key = record.KeyFrom([record.KeySize]byte(b))
	if q.Key.Kind < record.Provider || q.Key.Kind > record.Name {
		return q, errors.New("there is no such kind of key")
	}
	switch {
	case values.Has("owners"):
		q.Owners, err = parseOwners(values.Get("owners"))
	case values.Has("after"):
		salt, badSalt := strconv.ParseUint(values.Get("salt"), 16, 32)
		after, badRank := strconv.ParseUint(values.Get("after"), 16, 64)
		if badSalt != nil || badRank != nil || after == 0 {
			return q, errors.New("a later page takes a salt of 8 hex digits, and a rank of 16 that is not 0")
		}
		q.Salt, q.After = uint32(salt), after
	}
	return q, err
}

func parseOwners(list string) (owners []record.Tag, err error) {
	for text := range strings.SplitSeq(list, ",") {
		tag, err := strconv.ParseUint(text, 16, 64)
		if err != nil || len(owners) == PageSize {
			return nil, fmt.Errorf("owners has the first 16 hex digits of at most %d peer keys, between commas", PageSize)
		}
		owners = append(owners, record.Tag(tag))
	}
	return owners, nil
}
