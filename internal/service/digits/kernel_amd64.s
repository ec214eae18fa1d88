//go:build !purego

#include "textflag.h"

// The base64 loops are those of Muła and Lemire, "Faster Base64 Encoding and Decoding using AVX2 Instructions" (2018).
// Each ends with a block that overlaps the one before, so none has a tail or touches a byte beyond its slices.

// SPLAT fills a vector with a 32-bit number. It uses AX.
#define SPLAT(number, x, y) \
	MOVL         $number, AX \
	VMOVD        AX, x       \
	VPBROADCASTD x, y

DATA hexDigits<>+0(SB)/8, $0x3736353433323130
DATA hexDigits<>+8(SB)/8, $0x6665646362613938
GLOBL hexDigits<>(SB), RODATA|NOPTR, $16

// spread gives each three bytes a word. The upper half was loaded four bytes early.
DATA spread<>+0(SB)/8, $0x0405030401020001
DATA spread<>+8(SB)/8, $0x0a0b090a07080607
DATA spread<>+16(SB)/8, $0x0809070805060405
DATA spread<>+24(SB)/8, $0x0e0f0d0e0b0c0a0b
GLOBL spread<>(SB), RODATA|NOPTR, $32

// toDigit is what to add to six bits, by their range.
DATA toDigit<>+0(SB)/8, $0xfcfcfcfcfcfc4741
DATA toDigit<>+8(SB)/8, $0x0000f0edfcfcfcfc
GLOBL toDigit<>(SB), RODATA|NOPTR, $16

// A character is a digit if the entries for its two nibbles share no bit.
DATA badLow<>+0(SB)/8, $0x1111111111111115
DATA badLow<>+8(SB)/8, $0x1a1b1b1b1a131111
GLOBL badLow<>(SB), RODATA|NOPTR, $16

DATA badHigh<>+0(SB)/8, $0x0804080402011010
DATA badHigh<>+8(SB)/8, $0x1010101010101010
GLOBL badHigh<>(SB), RODATA|NOPTR, $16

// fromDigit is what to add to a digit, by its high nibble. The slash takes the entry before its own.
DATA fromDigit<>+0(SB)/8, $0xb9b9bfbf04131000
DATA fromDigit<>+8(SB)/8, $0x0000000000000000
GLOBL fromDigit<>(SB), RODATA|NOPTR, $16

// gather takes three bytes from each word.
DATA gather<>+0(SB)/8, $0x090a040506000102
DATA gather<>+8(SB)/8, $0xffffffff0c0d0e08
GLOBL gather<>(SB), RODATA|NOPTR, $16

// ENCODE_HEX writes the digits of sixteen bytes.
#define ENCODE_HEX(from, to) \
	VPMOVZXBW from, Y0   \
	VPSRLW    $4, Y0, Y1 \
	VPSLLW    $8, Y0, Y0 \
	VPOR      Y1, Y0, Y0 \
	VPAND     Y3, Y0, Y0 \
	VPSHUFB   Y0, Y2, Y0 \
	VMOVDQU   Y0, to

// func encodeHex(text *[64]byte, data *[32]byte)
TEXT ·encodeHex(SB), NOSPLIT, $0-16
	MOVQ           text+0(FP), DI
	MOVQ           data+8(FP), SI
	VBROADCASTI128 hexDigits<>(SB), Y2
	SPLAT(0x0f0f0f0f, X3, Y3)
	ENCODE_HEX((SI), (DI))
	ENCODE_HEX(16(SI), 32(DI))
	VZEROUPPER
	RET

// DECODE_HEX turns 32 digits into a byte in each word of y. It sets bits of Y7 if those would be spelt otherwise.
#define DECODE_HEX(from, y) \
	VMOVDQU    from, Y8   \
	VPCMPGTB   Y4, Y8, y  \
	VPAND      Y4, y, y   \
	VPADDB     Y8, y, y   \
	VPAND      Y3, y, y   \
	VPSHUFB    y, Y2, Y9  \
	VPXOR      Y8, Y9, Y9 \
	VPOR       Y9, Y7, Y7 \
	VPMADDUBSW Y5, y, y

// func decodeHex(data *[32]byte, text *[64]byte) bool
TEXT ·decodeHex(SB), NOSPLIT, $0-17
	MOVQ           data+0(FP), DI
	MOVQ           text+8(FP), SI
	VBROADCASTI128 hexDigits<>(SB), Y2
	SPLAT(0x0f0f0f0f, X3, Y3)
	SPLAT(0x39393939, X4, Y4) // the digit 9, whose low nibble is also what a letter lacks
	SPLAT(0x01100110, X5, Y5)
	VPXOR          Y7, Y7, Y7
	DECODE_HEX((SI), Y0)
	DECODE_HEX(32(SI), Y1)
	VPACKUSWB      Y1, Y0, Y0
	VPERMQ         $0xd8, Y0, Y0
	VMOVDQU        Y0, (DI)
	VPTEST         Y7, Y7
	SETEQ          ret+16(FP)
	VZEROUPPER
	RET

// func encodeBase64(text, data []byte)
TEXT ·encodeBase64(SB), NOSPLIT, $0-48
	MOVQ           text_base+0(FP), DI
	MOVQ           text_len+8(FP), DX
	MOVQ           data_base+24(FP), SI
	MOVQ           data_len+32(FP), CX
	LEAQ           -32(DI)(DX*1), DX   // the last block
	LEAQ           -24(SI)(CX*1), CX
	VMOVDQU        spread<>(SB), Y2
	VBROADCASTI128 toDigit<>(SB), Y3
	SPLAT(0x0fc0fc00, X4, Y4)
	SPLAT(0x04000040, X5, Y5)
	SPLAT(0x003f03f0, X6, Y6)
	SPLAT(0x01000010, X7, Y7)
	SPLAT(0x33333333, X8, Y8)          // 51, the last letter
	SPLAT(0x19191919, X9, Y9)          // 25, the last capital

block:
	CMPQ        SI, CX
	CMOVQHI     DX, DI
	CMOVQHI     CX, SI
	VMOVDQU     (SI), X0
	VINSERTI128 $1, 8(SI), Y0, Y0
	VPSHUFB     Y2, Y0, Y0
	VPAND       Y4, Y0, Y1
	VPMULHUW    Y5, Y1, Y1
	VPAND       Y6, Y0, Y0
	VPMULLW     Y7, Y0, Y0
	VPOR        Y1, Y0, Y0
	VPSUBUSB    Y8, Y0, Y1
	VPCMPGTB    Y9, Y0, Y10
	VPSUBB      Y10, Y1, Y1
	VPSHUFB     Y1, Y3, Y1
	VPADDB      Y1, Y0, Y0
	VMOVDQU     Y0, (DI)
	CMPQ        SI, CX
	LEAQ        24(SI), SI
	LEAQ        32(DI), DI
	JNE         block
	VZEROUPPER
	RET

// func decodeBase64(data, text []byte) bool
TEXT ·decodeBase64(SB), NOSPLIT, $0-49
	MOVQ           data_base+0(FP), DI
	MOVQ           data_len+8(FP), DX
	MOVQ           text_base+24(FP), SI
	MOVQ           text_len+32(FP), CX
	LEAQ           -24(DI)(DX*1), DX    // the last block
	LEAQ           -32(SI)(CX*1), CX
	VBROADCASTI128 badLow<>(SB), Y2
	VBROADCASTI128 badHigh<>(SB), Y3
	VBROADCASTI128 fromDigit<>(SB), Y4
	VBROADCASTI128 gather<>(SB), Y5
	SPLAT(0x2f2f2f2f, X6, Y6)           // the slash, which also serves as the mask of a nibble
	SPLAT(0x01400140, X7, Y7)
	SPLAT(0x00011000, X8, Y8)
	VPXOR          Y9, Y9, Y9           // gathers the bits of bad characters

block:
	CMPQ         SI, CX
	CMOVQHI      DX, DI
	CMOVQHI      CX, SI
	VMOVDQU      (SI), Y0
	VPSRLD       $4, Y0, Y1
	VPAND        Y6, Y1, Y1
	VPAND        Y6, Y0, Y10
	VPSHUFB      Y10, Y2, Y10
	VPSHUFB      Y1, Y3, Y11
	VPAND        Y11, Y10, Y10
	VPOR         Y10, Y9, Y9
	VPCMPEQB     Y6, Y0, Y10
	VPADDB       Y10, Y1, Y1
	VPSHUFB      Y1, Y4, Y1
	VPADDB       Y1, Y0, Y0
	VPMADDUBSW   Y7, Y0, Y0
	VPMADDWD     Y8, Y0, Y0
	VPSHUFB      Y5, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VMOVDQU      X0, (DI)
	VMOVQ        X1, 12(DI)
	VPEXTRD      $2, X1, 20(DI)
	CMPQ         SI, CX
	LEAQ         32(SI), SI
	LEAQ         24(DI), DI
	JNE          block
	VPTEST       Y9, Y9
	SETEQ        ret+48(FP)
	VZEROUPPER
	RET
