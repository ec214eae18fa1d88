//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

DATA polynomial<>+0(SB)/8, $1
DATA polynomial<>+8(SB)/8, $0xc200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $16

// The 16 bytes from offset 16-n on keep the first n bytes of a block.
DATA keep<>+0(SB)/8, $-1
DATA keep<>+8(SB)/8, $-1
GLOBL keep<>(SB), RODATA|NOPTR, $32

// Y0 to Y7 are a chunk of key stream, and Y8 its round key. Y9, Y10 and Y11 gather the low, middle and high parts of the
// products. Y14 reverses a block, and Y15 is the nonce under the first round key. Y12 and Y13 are free.
//
// SI is the tables, DI the text that is yet to be encrypted and CX its length. BX is the block numbers of the next chunk.
// R8 is the text that is yet to be hashed, and R9 its first power. What is to go to DI is read R12 bytes further on.

// MULTIPLY adds the products of the two blocks in Y12, which are reversed, with two powers. It is Karatsuba's method.
#define MULTIPLY(at, POWERS) \
	VPCLMULQDQ $0x00, at(POWERS), Y12, Y13; \
	VPXOR      Y13, Y9, Y9; \
	VPCLMULQDQ $0x11, at(POWERS), Y12, Y13; \
	VPXOR      Y13, Y11, Y11; \
	VPSHUFD    $0x4e, Y12, Y13; \
	VPXOR      Y13, Y12, Y12; \
	VPCLMULQDQ $0x00, (at+tables_folded-tables_powers)(POWERS), Y12, Y13; \
	VPXOR      Y13, Y10, Y10

#define HASH(at) VMOVDQU at(R8), Y12; VPSHUFB Y14, Y12, Y12; MULTIPLY(at, R9)
#define NO_HASH(at)

#define ROUND(OP, n) \
	VBROADCASTI128 (tables_roundKeys+16*n)(SI), Y8; \
	OP Y8, Y0, Y0; OP Y8, Y1, Y1; OP Y8, Y2, Y2; OP Y8, Y3, Y3; \
	OP Y8, Y4, Y4; OP Y8, Y5, Y5; OP Y8, Y6, Y6; OP Y8, Y7, Y7

// STREAM makes the next chunk of key stream. Between its rounds it has other units of the processor hash a chunk.
#define STREAM(BESIDE) \
	VPXOR 0(BX), Y15, Y0; VPXOR 32(BX), Y15, Y1; VPXOR 64(BX), Y15, Y2; VPXOR 96(BX), Y15, Y3; \
	VPXOR 128(BX), Y15, Y4; VPXOR 160(BX), Y15, Y5; VPXOR 192(BX), Y15, Y6; VPXOR 224(BX), Y15, Y7; \
	ADDQ $256, BX; \
	ROUND(VAESENC, 1); ROUND(VAESENC, 2); BESIDE(0); \
	ROUND(VAESENC, 3); BESIDE(32); \
	ROUND(VAESENC, 4); ROUND(VAESENC, 5); BESIDE(64); \
	ROUND(VAESENC, 6); BESIDE(96); \
	ROUND(VAESENC, 7); ROUND(VAESENC, 8); BESIDE(128); \
	ROUND(VAESENC, 9); ROUND(VAESENC, 10); BESIDE(160); \
	ROUND(VAESENC, 11); BESIDE(192); \
	ROUND(VAESENC, 12); ROUND(VAESENC, 13); BESIDE(224); \
	ROUND(VAESENCLAST, 14)

#define HASHED(bytes) ADDQ $bytes, R8; ADDQ $bytes, R9
#define ENCRYPTED(bytes) ADDQ $bytes, DI; SUBQ $bytes, CX

#define APPLY_IN_PLACE(at, Y) VPXOR at(DI), Y, Y; VMOVDQU Y, at(DI)
#define APPLY(at, Y) VPXOR at(DI)(R12*1), Y, Y; VMOVDQU Y, at(DI)
#define APPLY_OTHERS \
	APPLY(32, Y1); APPLY(64, Y2); APPLY(96, Y3); APPLY(128, Y4); APPLY(160, Y5); APPLY(192, Y6); APPLY(224, Y7); \
	ENCRYPTED(256)

// FETCH asks for a chunk of the source, and at its end for what follows it, which is most often the next to be sealed.
#define FETCH(at) \
	PREFETCHT0 at(DI)(R12*1); PREFETCHT0 (at+64)(DI)(R12*1); PREFETCHT0 (at+128)(DI)(R12*1); PREFETCHT0 (at+192)(DI)(R12*1)

// SPILL leaves the last chunk of key stream on the stack, at BX.
#define SPILL \
	LEAQ 16(SP), BX; \
	VMOVDQU Y0, 0(BX); VMOVDQU Y1, 32(BX); VMOVDQU Y2, 64(BX); VMOVDQU Y3, 96(BX); \
	VMOVDQU Y4, 128(BX); VMOVDQU Y5, 160(BX); VMOVDQU Y6, 192(BX); VMOVDQU Y7, 224(BX)

// KEEP sets X1 to keep so many bytes of a block, or all. It changes AX.
#define KEEP(COUNT) \
	MOVL $16, AX; CMPQ COUNT, AX; CMOVQLT COUNT, AX; NEGQ AX; \
	VMOVDQU 16(R10)(AX*1), X1

#define MASK_ROUND(OP, n) OP (tables_roundKeys+16*n)(SI), X0, X0

// BEGIN takes the packet in DI, the length of its clear part in DX and the counter in R11. It leaves the mask of the tag on
// the stack, and hashes the two blocks that are not text: the clear part and the lengths.
#define BEGIN \
	VBROADCASTI128 reverse<>(SB), Y14; \
	LEAQ    keep<>(SB), R10; \
	LEAQ    ·blockNumbers(SB), BX; \
	BSWAPL  R11; \
	VPXOR   X0, X0, X0; \
	VPINSRD $2, R11, X0, X0; \
	VPXOR   tables_roundKeys(SI), X0, X0; \
	VINSERTI128 $1, X0, Y0, Y15; \
	VPXOR   (BX), X0, X0; \
	ADDQ    $16, BX; \
	MASK_ROUND(VAESENC, 1); MASK_ROUND(VAESENC, 2); MASK_ROUND(VAESENC, 3); MASK_ROUND(VAESENC, 4); MASK_ROUND(VAESENC, 5); \
	MASK_ROUND(VAESENC, 6); MASK_ROUND(VAESENC, 7); MASK_ROUND(VAESENC, 8); MASK_ROUND(VAESENC, 9); MASK_ROUND(VAESENC, 10); \
	MASK_ROUND(VAESENC, 11); MASK_ROUND(VAESENC, 12); MASK_ROUND(VAESENC, 13); MASK_ROUND(VAESENCLAST, 14); \
	VMOVDQU X0, (SP); \
	VPXOR   Y9, Y9, Y9; VPXOR Y10, Y10, Y10; VPXOR Y11, Y11, Y11; \
	LEAQ    (tables_powers+16*const_maxBlocks-16)(SI), R9; \
	VMOVQ   CX, X12; \
	VPINSRQ $1, DX, X12, X12; \
	VPSLLQ  $3, X12, X12; \
	MULTIPLY(0, R9); \
	LEAQ    15(CX), AX; \
	ANDQ    $-16, AX; \
	SUBQ    AX, R9; \
	KEEP(DX); \
	VPAND   (DI), X1, X12; \
	VPSHUFB X14, X12, X12; \
	MULTIPLY(-16, R9); \
	ADDQ    DX, DI; \
	MOVQ    DI, R8

#define FOLD(Y, X) VEXTRACTI128 $1, Y, X13; VPXOR X13, X, X
#define SHIFT_OUT VPCLMULQDQ $0x10, X12, X9, X13; VPSHUFD $0x4e, X9, X9; VPXOR X13, X9, X9

// REDUCE leaves the sum of the products in X9.
#define REDUCE \
	VPXOR   Y9, Y10, Y10; \
	VPXOR   Y11, Y10, Y10; \
	FOLD(Y9, X9); FOLD(Y10, X10); FOLD(Y11, X11); \
	VPSLLDQ $8, X10, X13; \
	VPSRLDQ $8, X10, X10; \
	VPXOR   X13, X9, X9; \
	VPXOR   X10, X11, X11; \
	VMOVDQU polynomial<>(SB), X12; \
	SHIFT_OUT; SHIFT_OUT; \
	VPXOR   X11, X9, X9

#define TAG REDUCE; VPSHUFB X14, X9, X9; VPXOR (SP), X9, X9

// func seal(t *tables, packet, sourceLast *byte, head, text int, counter uint32)
TEXT ·seal(SB), NOSPLIT, $272-44
	MOVQ t+0(FP), SI
	MOVQ packet+8(FP), DI
	MOVQ sourceLast+16(FP), R12
	MOVQ head+24(FP), DX
	MOVQ text+32(FP), CX
	MOVL counter+40(FP), R11
	BEGIN
	LEAQ (DI)(CX*1), DX
	SUBQ DX, R12
	INCQ R12
	FETCH(512)
	STREAM(NO_HASH)
	APPLY_IN_PLACE(0, Y0)
	JMP  others

chunk:
	APPLY(0, Y0)

others:
	APPLY_OTHERS
	FETCH(512)
	STREAM(HASH)
	HASHED(256)
	CMPQ CX, $256
	JGT  chunk
	SPILL

pair:
	CMPQ    CX, $32
	JLT     block
	VMOVDQU (BX), Y12
	APPLY(0, Y12)
	VPSHUFB Y14, Y12, Y12
	MULTIPLY(0, R9)
	ADDQ    $32, BX
	HASHED(32)
	ENCRYPTED(32)
	JMP     pair

// The last block may reach into the place of the tag.
block:
	TESTQ   CX, CX
	JLE     end
	VMOVDQU (BX), X12
	APPLY_IN_PLACE(0, X12)
	KEEP(CX)
	VPAND   X1, X12, X12
	VPSHUFB X14, X12, X12
	MULTIPLY(0, R9)
	ADDQ    $16, BX
	HASHED(16)
	ENCRYPTED(16)
	JMP     block

end:
	TAG
	VMOVDQU X9, (DX)
	VZEROUPPER
	RET

// func open(t *tables, packet *byte, head, text int, counter uint32) bool
TEXT ·open(SB), NOSPLIT, $272-41
	MOVQ t+0(FP), SI
	MOVQ packet+8(FP), DI
	MOVQ head+16(FP), DX
	MOVQ text+24(FP), CX
	MOVL counter+32(FP), R11
	XORL R12, R12
	BEGIN

	// The tag joins its mask before the last block overwrites it, so a true one makes the result zero.
	VMOVDQU (DI)(CX*1), X0
	VPXOR   (SP), X0, X0
	VMOVDQU X0, (SP)

chunk:
	STREAM(HASH)
	HASHED(256)
	APPLY(0, Y0)
	APPLY_OTHERS
	CMPQ CX, $256
	JGT  chunk
	STREAM(NO_HASH)
	SPILL

pair:
	CMPQ    CX, $32
	JLT     block
	HASH(0)
	VMOVDQU (BX), Y0
	APPLY(0, Y0)
	ADDQ    $32, BX
	HASHED(32)
	ENCRYPTED(32)
	JMP     pair

block:
	TESTQ   CX, CX
	JLE     end
	KEEP(CX)
	VPAND   (DI), X1, X12
	VPSHUFB X14, X12, X12
	MULTIPLY(0, R9)
	VMOVDQU (BX), X0
	APPLY_IN_PLACE(0, X0)
	ADDQ    $16, BX
	HASHED(16)
	ENCRYPTED(16)
	JMP     block

end:
	TAG
	VPTEST X9, X9
	SETEQ  ret+40(FP)
	VZEROUPPER
	RET

// func multiply(product, factor, power *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ    product+0(FP), DI
	MOVQ    factor+8(FP), AX
	MOVQ    power+16(FP), R9
	VPXOR   Y9, Y9, Y9
	VPXOR   Y10, Y10, Y10
	VPXOR   Y11, Y11, Y11
	VMOVDQU (AX), X12
	MULTIPLY(0, R9)
	REDUCE
	VMOVDQU X9, (DI)
	VZEROUPPER
	RET

// With four equal columns ShiftRows changes nothing, so a last round with a zero key is SubBytes alone.
//
// func subWord(w uint32) uint32
TEXT ·subWord(SB), NOSPLIT, $0-12
	MOVL         w+0(FP), AX
	VMOVD        AX, X0
	VPBROADCASTD X0, X0
	VPXOR        X1, X1, X1
	VAESENCLAST  X1, X0, X0
	VMOVD        X0, AX
	MOVL         AX, ret+8(FP)
	RET
