package storage

import "slices"

// handovers has one for each stub of each page of a stubIndex. Neighbouring strays go to the same members in the same
// parcels, so they are kept as runs of equal ones. The zero value has no page.
type handovers struct {
	// pages has the runs of each but the open one. Any handovers after the last run are zero.
	pages [][]handoverRun
	// open has those of the page that was used last one by one, or is empty. openPage is its number.
	open     []Handover
	openPage int
}

type handoverRun struct {
	Handover
	length uint16
}

// mayHave reports false if all of a page's are zero.
func (hs *handovers) mayHave(page int) bool {
	return hs.pages[page] != nil || hs.isOpen(page)
}

func (hs *handovers) isOpen(page int) bool { return len(hs.open) > 0 && hs.openPage == page }

// of returns those of a page that has so many. The caller may change them until it next uses hs.
func (hs *handovers) of(page, count int) []Handover {
	if !hs.isOpen(page) {
		hs.close()
		hs.open, hs.openPage = appendExpanded(hs.open, hs.pages[page], count), page
	}
	return hs.open
}

func (hs *handovers) close() {
	if len(hs.open) > 0 {
		hs.pages[hs.openPage], hs.open = runsOf(hs.open), hs.open[:0]
	}
}

// insert adds a zero to a page that has so many.
func (hs *handovers) insert(page, count, i int) {
	if hs.mayHave(page) {
		hs.open = slices.Insert(hs.of(page, count), i, Handover{})
	}
}

// remove takes one out of a page that has so many.
func (hs *handovers) remove(page, count, i int) {
	if hs.mayHave(page) {
		hs.open = slices.Delete(hs.of(page, count), i, i+1)
		hs.pages[page] = nil // That may have been its last, which leaves nothing to close.
	}
}

// move is the Moving of a snug.Pages, whose pages have as many stubs as count says.
func (hs *handovers) move(from, to int, count func(page int) int) (moved func(to int)) {
	hs.close()
	old, counts := hs.pages[from:to], make([]int, to-from)
	for i := range counts {
		counts[i] = count(from + i)
	}
	noted := slices.ContainsFunc(old, func(runs []handoverRun) bool { return runs != nil })
	return func(end int) {
		dealt := make([][]handoverRun, end-from)
		for i := 0; noted && i < len(dealt); i++ {
			n := count(from + i)
			for ; len(hs.open) < n; old, counts = old[1:], counts[1:] {
				hs.open = appendExpanded(hs.open, old[0], counts[0])
			}
			dealt[i] = runsOf(hs.open[:n])
			hs.open = slices.Delete(hs.open, 0, n)
		}
		hs.pages = slices.Replace(hs.pages, from, to, dealt...)
	}
}

func appendExpanded(all []Handover, runs []handoverRun, count int) []Handover {
	end := len(all) + count
	for _, run := range runs {
		for range run.length {
			all = append(all, run.Handover)
		}
	}
	return append(all, make([]Handover, end-len(all))...)
}

// runsOf returns nil if all are zero.
func runsOf(all []Handover) []handoverRun {
	for len(all) > 0 && all[len(all)-1] == (Handover{}) {
		all = all[:len(all)-1]
	}
	if len(all) == 0 {
		return nil
	}
	const usual = 128
	runs := make([]handoverRun, 0, usual)
	for i, h := range all {
		if i == 0 || h != all[i-1] {
			runs = append(runs, handoverRun{Handover: h})
		}
		runs[len(runs)-1].length++
	}
	return append([]handoverRun(nil), runs...) // That leaves the longer one on the stack.
}
