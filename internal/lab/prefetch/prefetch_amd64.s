#include "textflag.h"

#define LINE 64

// A word is taken for a pointer if it shares all but so many low bits with the value's own address.
#define HEAP_BITS 38

TEXT ·span(SB), NOSPLIT, $0-16
	MOVQ at+0(FP), AX
	MOVQ bytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $-LINE, AX

line:
	PREFETCHT0 (AX)
	ADDQ       $LINE, AX
	CMPQ       AX, BX
	JB         line
	RET

TEXT ·referents(SB), NOSPLIT, $0-16
	MOVQ at+0(FP), AX
	MOVQ bytes+8(FP), BX
	LEAQ -8(AX)(BX*1), BX

word:
	CMPQ       AX, BX
	JA         done
	MOVQ       (AX), CX
	ADDQ       $8, AX
	MOVQ       CX, DX
	XORQ       AX, DX
	SHRQ       $HEAP_BITS, DX
	JNZ        word
	PREFETCHT0 (CX)
	PREFETCHT0 LINE(CX)
	JMP        word

done:
	RET
