//go:build !amd64 || purego

package identity

// compress sets b to the RFC's G(x, y). Neither x nor y may be b.
func (b *block) compress(x, y *block) { b.compressPortably(x, y) }
