//go:build !purego

package identity

import "golang.org/x/sys/cpu"

// compress sets b to the RFC's G(x, y). Neither x nor y may be b.
func (b *block) compress(x, y *block) {
	if cpu.X86.HasAVX2 {
		compressAVX2(b, x, y)
	} else {
		b.compressPortably(x, y)
	}
}

//go:noescape
func compressAVX2(b, x, y *block)
