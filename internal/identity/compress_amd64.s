//go:build !purego

#include "textflag.h"

// These shuffles turn each 64-bit word right by 24 and by 16 bits.
DATA right24<>+0(SB)/8, $0x0201000706050403
DATA right24<>+8(SB)/8, $0x0a09080f0e0d0c0b
GLOBL right24<>(SB), RODATA|NOPTR, $16
DATA right16<>+0(SB)/8, $0x0100070605040302
DATA right16<>+8(SB)/8, $0x09080f0e0d0c0b0a
GLOBL right16<>(SB), RODATA|NOPTR, $16

#define RIGHT32(v, t) VPSHUFD $0xb1, v, v
#define RIGHT24(v, t) VPSHUFB Y12, v, v
#define RIGHT16(v, t) VPSHUFB Y13, v, v
#define RIGHT63(v, t) VPADDQ v, v, t; VPSRLQ $63, v, v; VPOR t, v, v

// STEP is a quarter of the RFC's GB: a += b + 2 * low(a) * low(b), and d = turn(d ^ a).
#define STEP(a, b, d, t, turn) \
	VPMULUDQ a, b, t; VPADDQ b, a, a; VPADDQ t, t, t; VPADDQ t, a, a; VPXOR a, d, d; turn(d, t)

// MIX is GB on the four columns of two matrices, Y0 to Y3 and Y4 to Y7. Each step waits for the
// one before, so a single matrix would leave most of the processor idle.
#define MIX \
	STEP(Y0, Y1, Y3, Y8, RIGHT32); STEP(Y4, Y5, Y7, Y9, RIGHT32); \
	STEP(Y2, Y3, Y1, Y8, RIGHT24); STEP(Y6, Y7, Y5, Y9, RIGHT24); \
	STEP(Y0, Y1, Y3, Y8, RIGHT16); STEP(Y4, Y5, Y7, Y9, RIGHT16); \
	STEP(Y2, Y3, Y1, Y8, RIGHT63); STEP(Y6, Y7, Y5, Y9, RIGHT63)

// SHEAR rotates the rows, so that diagonals become columns or the reverse. The second row is ready
// last, so it is the one that stays.
#define SHEAR(first, third) \
	VPERMQ first, Y0, Y0; VPERMQ $0x4e, Y3, Y3; VPERMQ third, Y2, Y2; \
	VPERMQ first, Y4, Y4; VPERMQ $0x4e, Y7, Y7; VPERMQ third, Y6, Y6

// PERMUTE is the RFC's P, on both matrices.
#define PERMUTE MIX; SHEAR($0x93, $0x39); MIX; SHEAR($0x39, $0x93)

#define ROWS(do) \
	do(0, Y0); do(32, Y1); do(64, Y2); do(96, Y3); do(128, Y4); do(160, Y5); do(192, Y6); do(224, Y7)
#define LOAD_ROW(at, v) VMOVDQU at(SI)(CX*1), v; VPXOR at(DX)(CX*1), v, v
#define STORE_ROW(at, v) VMOVDQU v, at(DI)(CX*1)

// A column is two words wide. These move two rows of two columns, which are left and right.
#define COLUMNS(do) do(0, 128, Y0, Y4); do(256, 384, Y1, Y5); do(512, 640, Y2, Y6); do(768, 896, Y3, Y7)
#define LOAD_COLUMNS(upper, lower, left, right) \
	VMOVDQU upper(DI)(CX*1), Y8; VMOVDQU lower(DI)(CX*1), Y9; \
	VPERM2I128 $0x20, Y9, Y8, left; VPERM2I128 $0x31, Y9, Y8, right
#define FINISH(at, v) VPXOR at(SI)(CX*1), v, v; VPXOR at(DX)(CX*1), v, v; STORE_ROW(at, v)
#define FINISH_COLUMNS(upper, lower, left, right) \
	VPERM2I128 $0x20, right, left, Y8; VPERM2I128 $0x31, right, left, Y9; FINISH(upper, Y8); FINISH(lower, Y9)

// func compressAVX2(b, x, y *block)
TEXT ·compressAVX2(SB), NOSPLIT, $0-24
	MOVQ b+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	VBROADCASTI128 right24<>(SB), Y12
	VBROADCASTI128 right16<>(SB), Y13

	XORQ CX, CX

rows:
	ROWS(LOAD_ROW)
	PERMUTE
	ROWS(STORE_ROW)
	ADDQ $256, CX
	CMPQ CX, $1024
	JB   rows

	XORQ CX, CX

columns:
	COLUMNS(LOAD_COLUMNS)
	PERMUTE
	COLUMNS(FINISH_COLUMNS)
	ADDQ $32, CX
	CMPQ CX, $128
	JB   columns

	VZEROUPPER
	RET
