package sim

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/wire"
)

// pages compresses the lists on the simulated disks. They take a megabyte for each peer, and every announcement is in
// thousands of them. So a disk has only the number of each. The zero value is ready, and is safe for concurrent use.
type pages struct {
	mu            sync.RWMutex
	numbers       map[string]uint64
	announcements []string
}

// abridge compresses those of some writes that are pages of a list.
func (p *pages) abridge(writes []dht.Entry) {
	for i, e := range writes {
		if !membership.IsPage(e) {
			continue
		}
		announcements, err := wire.ParseAnnouncements([]byte(e.Value))
		if err != nil {
			panic(fmt.Sprintf("a peer has written a list that cannot be read: %v", err))
		}
		texts := make([]string, len(announcements))
		for j := range announcements {
			size := announcements[j].Size()
			texts[j], e.Value = e.Value[:size], e.Value[size:]
		}
		numbers, known := p.spell(texts)
		if !known {
			p.learn(texts)
			numbers, _ = p.spell(texts)
		}
		writes[i].Value = numbers
	}
}

// spell returns the numbers of some announcements, if all have one.
func (p *pages) spell(texts []string) (numbers string, known bool) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	var b []byte
	for _, text := range texts {
		n, known := p.numbers[text]
		if !known {
			return "", false
		}
		b = binary.AppendUvarint(b, n)
	}
	return string(b), true
}

func (p *pages) learn(texts []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.numbers == nil {
		p.numbers = map[string]uint64{}
	}
	for _, text := range texts {
		if _, known := p.numbers[text]; !known {
			text = strings.Clone(text)
			p.numbers[text] = uint64(len(p.announcements))
			p.announcements = append(p.announcements, text)
		}
	}
}

// expand undoes abridge.
func (p *pages) expand(saved iter.Seq[dht.Entry]) iter.Seq[dht.Entry] {
	entries := slices.Collect(saved)
	p.mu.RLock()
	defer p.mu.RUnlock()
	for i, e := range entries {
		if !membership.IsPage(e) {
			continue
		}
		var page strings.Builder
		for rest := []byte(e.Value); len(rest) > 0; {
			n, size := binary.Uvarint(rest)
			page.WriteString(p.announcements[n])
			rest = rest[size:]
		}
		entries[i].Value = page.String()
	}
	return slices.Values(entries)
}
