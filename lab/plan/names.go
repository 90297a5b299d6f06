package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// Rules returns the rules of the run's network. Unless UsePuzzle has been called it has no
// puzzle, which grants attackers their positions for free. A driver whose peers share addresses may
// change SubnetLimit and Private, since the network's ID does not cover them.
func (p *Plan) Rules() network.Rules {
	return network.Rules{
		Name:        "lab",
		Puzzle:      identity.Puzzle{MemoryKiB: p.puzzleKiB, Salt: p.derive("network", 0)},
		MaxLifetime: max(48*time.Hour, p.Scenario.Records.TTL),
		SubnetLimit: subnetLimit,
	}
}

const subnetLimit = 2

// UsePuzzle gives the network a puzzle that fills so much memory, and moves every peer to where its key then puts it.
// Call it before anything reads positions or rules. The difficulty is 0, so that every key is valid and nobody has to
// mint. That makes no difference to a check, which is one hash at any difficulty.
//
// Under a puzzle an eclipse ID can choose its position only by trying keys. So minted says which Candidate each
// of the EclipseIDs has. UsePuzzle reports false, and changes nothing, unless it has one for each.
func (p *Plan) UsePuzzle(memoryKiB uint32, minted ...int32) bool {
	ids := p.EclipseIDs()
	if len(minted) != len(ids) {
		return false
	}
	p.puzzleKiB, p.minted = memoryKiB, map[PeerID]int32{}
	for i, id := range ids {
		p.minted[id] = minted[i]
	}
	// A machine that comes back from a power cut does this before it starts any node.
	var group sync.WaitGroup
	puzzle, cores := p.Rules().Puzzle, runtime.GOMAXPROCS(0)
	for core := range cores {
		group.Go(func() {
			for i := core; i < len(p.Peers); i += cores {
				id, _ := puzzle.Try(p.Secret(PeerID(i)).Key())
				p.Peers[i].Position = id.Position
			}
		})
	}
	group.Wait()
	return true
}

// EclipseIDs returns the IDs of all the eclipses.
func (p *Plan) EclipseIDs() (ids []PeerID) {
	for _, a := range p.Attacks {
		if a.IDs > 0 {
			ids = append(ids, a.Peers...)
		}
	}
	return ids
}

// Candidate returns the nth private key that a minter of eclipse IDs tries.
func (p *Plan) Candidate(n int32) identity.Secret { return p.derive("candidate", n) }

// Secret returns a peer's private key.
func (p *Plan) Secret(peer PeerID) identity.Secret {
	if n, ok := p.minted[peer]; ok {
		return p.Candidate(n)
	}
	return p.derive("peer", int32(peer))
}

// Keys returns how many keys the plan names. Their IDs count up from 0.
func (p *Plan) Keys() int { return len(p.addressOf) }

// UsedLater reports whether a key may be named after the setup. The history
// can omit the first publishes of the others.
func (p *Plan) UsedLater(key KeyID) bool { return p.usedLater[key] }

// AddressOf reports whether a key is for a peer's address, and for whose.
func (p *Plan) AddressOf(key KeyID) (PeerID, bool) {
	return p.addressOf[key], p.addressOf[key] != Nobody
}

// Multihash returns the SHA-256 multihash of the content behind a provider key.
func (p *Plan) Multihash(key KeyID) []byte {
	digest := p.derive("content", int32(key))
	return append([]byte{0x12, sha256.Size}, digest[:]...)
}

// RecordKey returns a key as the network knows it. The driver says what each
// peer's public key is, because the simulator's are stand-ins.
func (p *Plan) RecordKey(key KeyID, public func(PeerID) identity.Key) record.Key {
	if peer, ok := p.AddressOf(key); ok {
		return record.AddressOf(public(peer))
	}
	if pointer, ok := p.PointerOf(key); ok {
		return record.PointerOf(public(pointer.Owner), pointer.Label)
	}
	return record.ProvidersOf(p.Multihash(key))
}

func (p *Plan) derive(what string, n int32) [32]byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 32), p.Scenario.Seed)
	return sha256.Sum256(append(binary.BigEndian.AppendUint32(b, uint32(n)), what...))
}
