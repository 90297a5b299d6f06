package lanternway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/record"
)

// FindContent is [Node.Find] for content that may have several keys, as a hybrid torrent does. It returns the providers
// under the first key and then those under the next, and may take as long as a Find for each. An owner who names the
// same addresses under several comes once.
//
// It fails with [ErrNotFound] only if nobody provides any of the keys. If one lookup fails and another has found
// records, it returns those, and a cursor that tries the first again.
func (n *Node) FindContent(ctx context.Context, c Content, q Query) (Answer, error) {
	switch {
	case len(c.Keys) == 0 || len(c.Keys) > maxContentKeys:
		return Answer{}, invalid(fmt.Errorf("content must have between 1 and %d keys", maxContentKeys))
	case len(c.Keys) == 1:
		return n.Find(ctx, c.Keys[0], q)
	}
	u, err := newUnion(len(c.Keys), q)
	if err != nil {
		return Answer{}, err
	}
	var failure error
	for i, key := range c.Keys {
		err := u.read(i, func(q Query) (Answer, error) { return n.Find(ctx, key, q) })
		if errors.Is(err, ErrInvalid) {
			return Answer{}, err
		}
		failure = cmp.Or(failure, err)
	}
	a, found := u.answer, len(u.answer.Records)
	a.Records = n.stillReturnable(a.Records)
	switch {
	case len(a.Records) > 0:
	case failure != nil:
		return a, failure
	case found > 0:
		return a, fmt.Errorf("%w: the records expired before they could be returned, and may have been renewed", ErrTimedOut)
	case q.Cursor == "" && u.unfinished() == 0:
		return a, ErrNotFound
	}
	order := map[Presence]int{Online: -1, Offline: 1}
	slices.SortStableFunc(a.Records, func(x, y Record) int { return order[x.Presence] - order[y.Presence] })
	a.Next = u.cursor()
	return a, nil
}

// stillReturnable drops the records that have expired while later lookups ran, and updates those that are outdated.
func (n *Node) stillReturnable(records []Record) []Record {
	var signed []record.Record
	presence := map[PeerKey]Presence{}
	for _, r := range records {
		if parsed, err := record.Parse(string(r.Signed)); err == nil {
			signed, presence[r.Owner] = append(signed, parsed), r.Presence
		}
	}
	records = recordsFrom(n.driver.Returnable(signed))
	for i, r := range records {
		records[i].Presence = presence[r.Owner]
	}
	return records
}

// A union gathers one answer from the pages of several keys.
type union struct {
	query  Query
	answer Answer
	// cursors has each key's own, or finished.
	cursors []string
	// seen has the providers that this answer and those before it have.
	seen []provider
}

// A provider is the hash of an owner and the addresses that it names.
type provider [8]byte

const (
	// finished stands for the cursor of a key that has no more pages. No real cursor has this character.
	finished = "~"
	// maxSeen is how many providers a cursor remembers, so that it fits in a URL. Later ones may come under each key.
	maxSeen = 512
)

func providerOf(r Record) provider {
	sum := sha256.Sum256(fmt.Append(nil, r.Owner, r.Addresses))
	return provider(sum[:len(provider{})])
}

// newUnion reads q's cursor, which has each key's cursor and then the providers that were seen, with dots between them.
func newUnion(keys int, q Query) (*union, error) {
	u := &union{query: q, cursors: make([]string, keys)}
	u.query.Limit = cmp.Or(q.Limit, DefaultLimit)
	if u.query.Limit < 1 || u.query.Limit > MaxLimit {
		return nil, invalid(fmt.Errorf("a limit must be between 1 and %d", MaxLimit))
	}
	if q.Cursor == "" {
		return u, nil
	}
	parts := strings.Split(q.Cursor, ".")
	seen, err := base64.RawURLEncoding.DecodeString(parts[len(parts)-1])
	if err != nil || len(parts) != keys+1 || len(seen)%len(provider{}) != 0 {
		return nil, invalid(errors.New("the cursor is not one that a lookup of this content returned"))
	}
	u.cursors = parts[:keys]
	for p := range slices.Chunk(seen, len(provider{})) {
		u.seen = append(u.seen, provider(p))
	}
	return u, nil
}

func (u *union) cursor() string {
	if u.unfinished() == 0 {
		return ""
	}
	var seen []byte
	for _, p := range u.seen[:min(len(u.seen), maxSeen)] {
		seen = append(seen, p[:]...)
	}
	return strings.Join(u.cursors, ".") + "." + base64.RawURLEncoding.EncodeToString(seen)
}

func (u *union) unfinished() (keys int) {
	for _, cursor := range u.cursors {
		if cursor != finished {
			keys++
		}
	}
	return keys
}

// read adds the records under one key, until the answer is full or the key has no more.
func (u *union) read(key int, find func(Query) (Answer, error)) error {
	for u.cursors[key] != finished && len(u.answer.Records) < u.query.Limit {
		q := u.query
		q.Cursor, q.Limit = u.cursors[key], q.Limit-len(u.answer.Records)
		if q.Early != nil {
			q.Early = u.early
		}
		page, err := find(q)
		u.take(page)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		u.cursors[key] = cmp.Or(page.Next, finished)
		if len(page.Records) < q.Limit {
			break // If there is more, that call has run out of time.
		}
	}
	return nil
}

func (u *union) early(r Record) {
	if !slices.Contains(u.seen, providerOf(r)) {
		u.query.Early(r)
	}
}

func (u *union) take(page Answer) {
	a := &u.answer
	for _, r := range page.Records {
		if p := providerOf(r); !slices.Contains(u.seen, p) {
			a.Records, u.seen = append(a.Records, r), append(u.seen, p)
		}
	}
	first := len(a.Steps)
	for _, s := range page.Steps {
		if s.By >= 0 {
			s.By += first
		}
		a.Steps = append(a.Steps, s)
	}
	a.Cost = Traffic{a.Cost.Packets + page.Cost.Packets, a.Cost.Bytes + page.Cost.Bytes}
	a.Attacked = a.Attacked || page.Attacked
}
