package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// nthSecret is that of a member of the network of full size. The node that is weighed is number 0.
func nthSecret(n int) (secret identity.Secret) {
	binary.BigEndian.PutUint64(secret[:], uint64(n))
	return secret
}

// mint returns the numbers of the other members whose positions are wanted. Trying them all takes
// three minutes of processor time, so the result is kept in out/ if that can be written. The name
// stands for what is wanted.
func (t *target) mint(ctx context.Context, name string, wanted func(keyspace.Point) bool) (numbers []int) {
	isWanted := func(n int) bool {
		id, _ := t.rules.Puzzle.Try(nthSecret(n).Key())
		return wanted(id.Position)
	}
	// The name has all that the result depends on.
	name = fmt.Sprintf("%s-%v-%d-%d-%d.json", name, t.position(), fullSize, fullShape.ZoneBits, fullShape.ColumnBits)
	path := filepath.Join("out", name)
	if kept, err := os.ReadFile(path); err == nil && json.Unmarshal(kept, &numbers) == nil {
		return numbers
	}

	var minting sync.WaitGroup
	found := make([][]int, runtime.GOMAXPROCS(0))
	for core := range found {
		minting.Go(func() {
			for n := 1 + core; n < fullSize && ctx.Err() == nil; n += len(found) {
				if isWanted(n) {
					found[core] = append(found[core], n)
				}
			}
		})
	}
	minting.Wait()
	numbers = slices.Concat(found...)
	if text, _ := json.Marshal(numbers); ctx.Err() == nil && os.MkdirAll(filepath.Dir(path), 0o755) == nil {
		_ = os.WriteFile(path, text, 0o644)
	}
	return numbers
}
