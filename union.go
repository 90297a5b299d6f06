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
)

// FindContent is [Node.Find] for content that may have several keys, as a hybrid torrent does. It returns the providers
// under the first key and then those under the next, and may take as long as a Find for each. An owner who names the
// same addresses under several comes once, if it is among the first 512.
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
	start, seenBefore := slices.Clone(u.cursors), len(u.seen)
	var failure error
	for i, key := range c.Keys {
		err := u.read(i, func(q Query) (Answer, error) { return n.Find(ctx, key, q) })
		if errors.Is(err, ErrInvalid) {
			return Answer{}, err
		}
		failure = cmp.Or(failure, err)
	}
	a := u.answer
	switch {
	case len(a.Records) > 0:
	case failure != nil:
		return a, failure
	case q.Cursor == "" && u.unfinished() == 0:
		return a, ErrNotFound
	}
	if !n.revise(&a) {
		if len(a.Records) == 0 {
			return a, fmt.Errorf("%w: the records ended before they could be returned, and may have been renewed", ErrTimedOut)
		}
		// The cursor goes back for the owners who have dropped out, and skips the others.
		u.cursors, u.seen = start, u.seen[:seenBefore]
		for _, r := range a.Records {
			u.seen = append(u.seen, providerOf(r))
		}
	}
	a.Next = u.cursor()
	return a, nil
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
	a.addEffort(page)
}
