#!/usr/bin/env python3
"""Checks the field and point arithmetic in kernel_amd64.s for all limbs. It shares no code with the generator.

It runs the assembly's text on words that stand for any number in a range. That shows two things.

Ranges: a sum that is used has wrapped around equally often for all inputs, no factor is cut, every result keeps
the bound that ../kernel.go gives its type, and no access leaves the arguments or the frame.

Formulas: so each word is a polynomial in the inputs and in the quotients that shifts and
multipliers split off. Each of those gets a random value modulo p. If the result is right even so, the
quotients cancel and it is right for every input, except with a chance below 2^-240.

Doubles: a floating-point result must be exact, or have a fixed exponent, and is then taken to be rounded either way.

Counts and digits are samples. It leaves out hashBlock, and shows only the ranges of reduceElements, whose
result depends on its quotients.

    python3 prove.py [kernel_amd64.s]
"""

from __future__ import annotations

import random
import re
import sys
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

P = 2**255 - 19
TIGHT = 2**51 + 2**18
LOOSE = 2**60
LANES = 8
LIMBS = 5
BUCKET_SIZE = 8 * 4 * LIMBS


class Flaw(Exception):
    """The assembly does something that is not shown to be right."""


def require(holds: bool, flaw: str) -> None:
    if not holds:
        raise Flaw(flaw)


class Word(NamedTuple):
    """A number from least to most, and the value of its polynomial modulo p."""

    least: int
    most: int
    value: int
    # If this is set, the word is a double, and the fields above are of its value, which is a multiple of this.
    grain: int = 0
    # For a rounded double: the polynomial of a product, and the least and the most by which the double exceeds it.
    beside: tuple[int, int, int] | None = None


def exactly(n: int) -> Word:
    return Word(n, n, n)


def up_to(most: int) -> Word:
    return Word(0, most, random.randrange(P))


def known(a: Word) -> int:
    require(a.least == a.most, "an address, count, mask or sign depends on a limb")
    return a.least


def times(a: Word, b: Word, bits: int) -> Word:
    require(max(a.most, b.most) < 2**bits, f"a factor may pass {bits} bits")
    require(min(a.least, b.least) >= 0, "a factor may be negative")
    return Word(a.least * b.least, a.most * b.most, a.value * b.value % P)


def plus(a: Word, b: Word) -> Word:
    return Word(a.least + b.least, a.most + b.most, (a.value + b.value) % P)


def minus(a: Word, b: Word) -> Word:
    if a.least == a.most and b.least == b.most:
        return exactly((a.least - b.least) % 2**64)  # a signed digit
    return Word(a.least - b.most, a.most - b.least, (a.value - b.value) % P)


# Numbers below p with one polynomial are equal, and so have one quotient.
quotients: dict[tuple[int, int], int] = defaultdict(lambda: random.randrange(P))


def high(a: Word, bits: int) -> Word:
    least, most = a.least >> bits, a.most >> bits
    return exactly(least) if least == most else Word(least, most, quotients[a.value, bits])


def low(a: Word, bits: int) -> Word:
    if a.least == a.most:
        return exactly(a.least % 2**bits)
    return Word(0, min(a.most, 2**bits - 1), (a.value - (high(a, bits).value << bits)) % P)


def masked(a: Word, b: Word) -> Word:
    if a.least == a.most and b.least == b.most:
        return exactly(a.least & b.least)
    number, mask = (a, known(b)) if b.least == b.most else (b, known(a))
    require(mask & (mask + 1) == 0, "a mask has a gap")
    return low(number, mask.bit_length())


def absolute_halves(a: Word) -> Word:
    lower, upper = (min(half, 2**32 - half) for half in (known(a) % 2**32, known(a) >> 32))
    return exactly(upper << 32 | lower)


def times32(a: Word, b: Word) -> Word:
    if a.least == a.most and b.least == b.most:
        return exactly(a.least % 2**32 * (b.least % 2**32))  # a row's offset
    return times(a, b, 32)


def wrapped(a: Word) -> Word:
    """Returns a modulo 2^64."""
    excess = a.least >> 64 << 64
    require(a.most - excess < 2**64, "a word may wrap around")
    return minus(a, exactly(excess)) if excess else a


def as_double(a: Word) -> Word:
    """Reads a word as a double."""
    if a.grain:
        return a
    a = wrapped(a)
    exponent = a.least >> 52
    require(exponent == a.most >> 52 and 1075 <= exponent < 2047, "a double has no fixed exponent, or has a fraction")
    grain = 2 ** (exponent - 1075)
    return times(minus(a, exactly(exponent - 1 << 52)), exactly(grain), 1024)._replace(grain=grain)


def as_bits(a: Word) -> Word:
    """Reads a word as an integer, which is right only modulo 2^64."""
    if not a.grain:
        return a
    shift = a.least.bit_length() - 53
    require(a.least >= 2**52 and a.most < 2 ** (53 + shift), "the bits of a double with no fixed exponent are used")
    mantissa = Word(a.least >> shift, a.most >> shift, a.value * pow(2, -shift, P) % P)
    return plus(mantissa, exactly(shift + 1074 << 52))


def as_number(a: Word) -> Word:
    return wrapped(as_bits(a))


def unrounded(a: Word, grain: int) -> Word:
    require(max(-a.least, a.most) <= 2**53 * grain, "a double may be rounded")
    return a._replace(grain=grain)


def double_minus(a: Word, b: Word) -> Word:
    difference = unrounded(Word(a.least - b.most, a.most - b.least, (a.value - b.value) % P), min(a.grain, b.grain))
    if a.beside is None:
        return difference
    product, least, most = a.beside
    return difference._replace(beside=(product, least - b.most, most - b.least))


def product_plus(x: Word, y: Word, base: Word) -> Word:
    """Rounds the sum up or down to the grain of base, which must be a power of two and stay its highest bit."""
    product, grain = times(x, y, 53), base.grain
    most = -(-product.most // grain)
    require(known(base) == 2**52 * grain and most < 2**52, "a rounded double has no fixed exponent")
    rounded = plus(base, times(up_to(most), exactly(grain), 1024))
    return rounded._replace(grain=grain, beside=(product.value, base.least - grain + 1, base.least + grain - 1))


def product_minus(x: Word, y: Word, rounded: Word) -> Word:
    product = times(x, y, 53)  # below p, so one polynomial means one number
    if rounded.beside is None or rounded.beside[0] != product.value:
        raise Flaw("a product is not taken from its own rounding")
    _, least, most = rounded.beside
    return unrounded(Word(-most, -least, (product.value - rounded.value) % P), 1)


# What an instruction on doubles does to one lane.
FLOATING: dict[str, Callable[..., Word]] = {
    "VSUBPD": lambda b, a: double_minus(a, b),
    "VFMADD231PD": product_plus,
    "VFMSUB231PD": product_minus,
}

# What any other instruction does to one lane. The inputs are in the order of Go's assembler.
LANEWISE: dict[str, Callable[..., Word]] = {
    "VPADDQ": plus,
    "VPSUBQ": lambda b, a: minus(a, b),
    "VPAND": masked,
    "VPANDQ": masked,
    "VPSRLQ": lambda bits, a: high(a, known(bits)),
    "VPSRLVQ": lambda bits, a: high(a, known(bits)),
    "VPSLLQ": lambda bits, a: times(a, exactly(2 ** known(bits)), 1024),
    "VPMULUDQ": times32,
    "VPMULLQ": lambda a, b: times(a, b, 64),
    "VPABSD": absolute_halves,
    "VPMOVQ2M": lambda a: exactly(known(a) >> 63),
    "VPBLENDMQ": lambda if_set, if_clear, mask: if_set if known(mask) else if_clear,
    "VBLENDVPD": lambda sign, if_set, if_clear: if_set if known(sign) >> 63 else if_clear,
    "VPMADD52LUQ": lambda x, y, a: plus(a, low(times(x, y, 52), 52)),
    "VPMADD52HUQ": lambda x, y, a: plus(a, high(times(x, y, 52), 52)),
}
# These are right modulo 2^64 if their inputs are.
MODULAR = {"VPADDQ", "VPSUBQ", "VPSLLQ"}
READS_OUTPUT = {"VPMADD52LUQ", "VPMADD52HUQ", "VPERMI2Q", "VFMADD231PD", "VFMSUB231PD"}


def two_pairs(words: list[Word], order: int, bits: int) -> list[Word]:
    """Returns the pairs of words that the lowest two fields of order name, each that many bits wide."""
    first, second = order % 2**bits, (order >> bits) % 2**bits
    return [words[2 * pair + i] for pair in (first, second) for i in (0, 1)]


SHUFFLES: dict[str, Callable[..., list[Word]]] = {
    "VPUNPCKLQDQ": lambda b, a: [word for pair in zip(a[0::2], b[0::2]) for word in pair],
    "VPUNPCKHQDQ": lambda b, a: [word for pair in zip(a[1::2], b[1::2]) for word in pair],
    "VPERMI2Q": lambda b, a, order: [(a + b)[known(i)] for i in order],
    "VPERM2I128": lambda order, b, a: two_pairs(a + b, known(order[0]), 4),
    "VSHUFI64X2": lambda order, b, a: two_pairs(a, known(order[0]), 2) + two_pairs(b, known(order[0]) >> 4, 2),
}

# The instructions on addresses and counts.
COUNTING: dict[str, Callable[..., int]] = {
    "ADDQ": int.__add__,
    "ANDQ": int.__and__,
    "CMPQ": int.__sub__,
    "DECQ": lambda a: a - 1,
    "IMUL3Q": int.__mul__,
}


class Machine:
    """A processor with the assembly loaded. Memory holds words, and an address exists only once it is allotted."""

    def __init__(self, source: str) -> None:
        self.source = source
        self.memory: dict[int, Word | None] = {}
        self.end = 0
        self.registers: dict[str, list[Word]] = {}
        self.arguments: list[int] = []
        self.is_zero = False
        tables = defaultdict(list)
        for name, word in re.findall(r"DATA (\w+)<>\+\d+\(SB\)/8, \$(\w+)", source):
            tables[name].append(exactly(int(word, 0)))
        self.tables = {name: self.allot(words) for name, words in tables.items()}

    def allot(self, words: list[Word] | list[None]) -> int:
        start = self.end + 2**20
        self.end = start + 8 * len(words)
        self.memory.update(zip(range(start, self.end, 8), words))
        return start

    def load(self, at: int, count: int) -> list[Word]:
        cells = [self.memory.get(at + 8 * i) for i in range(count)]
        words = [word for word in cells if word is not None]
        require(len(words) == count, "a read of memory that holds nothing")
        return words

    def address(self, operand: str) -> int:
        match = re.fullmatch(r"(?:(\w+)<>)?\+?(\d*)\((\w+)\)", operand)
        if match is None:
            raise Flaw("an unknown operand")
        table, offset, base = match.groups()
        return (self.tables[table] if table else self.number(base)) + int(offset or 0)

    def read(self, operand: str, count: int) -> list[Word]:
        if operand.startswith("$"):
            return [exactly(int(operand[1:], 0) % 2**64)] * count
        if operand.endswith("(FP)"):
            return [exactly(self.arguments[int(operand[operand.index("+") : -4]) // 8])]
        if "(" in operand:
            return self.load(self.address(operand), count)
        words = self.registers.get(re.sub("^Y", "Z", operand), [])[:count]
        require(len(words) == count, "a read of a register that holds nothing")
        return words

    def number(self, operand: str) -> int:
        return known(as_number(self.read(operand, 1)[0]))

    def write(self, operand: str, words: list[Word]) -> None:
        if "(" not in operand:
            self.registers[re.sub("^Y", "Z", operand)] = words
            return
        start = self.address(operand)
        for i, word in enumerate(words):
            require(start + 8 * i in self.memory, "a write outside the arguments and the frame")
            self.memory[start + 8 * i] = word

    def call(self, name: str, *arguments: int) -> None:
        frame, body = re.findall(rf"TEXT ·{name}\(SB\), \$(\d+)-\d+\n(.*?)\tRET\n", self.source, re.DOTALL)[0]
        lines = [line.strip() for line in body.splitlines() if line.strip()]
        self.arguments = list(arguments)
        # Frames are aligned to one word only. This start wastes the most on aligning.
        self.end += (8 - self.end) % 64
        self.registers = {"SP": [exactly(self.allot([None] * (int(frame) // 8)))]}
        at = 0
        while at < len(lines):
            line = lines[at]
            op, *operands = line.replace(",", "").split()
            at += 1
            if op in ("JNE", "JNZ"):
                at = at if self.is_zero else lines.index(operands[0] + ":")
            elif operands and op != "PREFETCHT0":
                try:
                    self.step(op, operands)
                except Flaw as flaw:
                    raise Flaw(f"{flaw}, at {line}") from None

    def step(self, op: str, operands: list[str]) -> None:
        if op.startswith("V"):
            words = self.vector(op, operands)
        elif op == "MOVQ":
            words = self.read(operands[0], 1)
        elif op == "LEAQ":
            words = [exactly(self.address(operands[0]))]
        else:
            require(op in COUNTING, "an unknown instruction")
            result = COUNTING[op](*map(self.number, operands[:2]))
            self.is_zero = result == 0
            words = [exactly(result)]
        if op != "CMPQ":
            self.write(operands[-1], words)

    def vector(self, op: str, operands: list[str]) -> list[Word]:
        n = 8 if any(operand.startswith("Z") for operand in operands) else 4
        inputs = operands if op in READS_OUTPUT else operands[:-1]
        if op == "VPXORQ" and inputs[0] == inputs[1]:
            return [exactly(0)] * n
        if op == "VPBROADCASTQ":
            return self.read(inputs[0], 1) * n
        if op == "VBROADCASTI64X4":
            return self.read(inputs[0], 4) * 2
        if op == "VINSERTI64X4" and inputs[0] == "$0x01":
            return self.read(inputs[2], 4) + self.read(inputs[1], 4)
        if op == "VEXTRACTI64X4" and inputs[0] == "$0x01":
            return self.read(inputs[1], 8)[4:]
        if op == "VPMOVZXWQ":
            words = self.read(inputs[0], n // 4)
            return [exactly(known(word) >> shift & 0xFFFF) for word in words for shift in (0, 16, 32, 48)]
        vectors = [self.read(operand, n) for operand in inputs]
        if op == "VMOVUPS":
            return vectors[0]
        if op in FLOATING:
            return list(map(FLOATING[op], *(map(as_double, vector) for vector in vectors)))
        vectors = [list(map(as_bits if op in MODULAR else as_number, vector)) for vector in vectors]
        if op in LANEWISE:
            return list(map(LANEWISE[op], *vectors))
        require(op in SHUFFLES, "an unknown instruction")
        return SHUFFLES[op](*vectors)

    def numbers(self, count: int, bound: int) -> int:
        """Allots that many numbers, with any limbs up to the bound."""
        return self.allot([up_to(bound) for _ in range(count * LIMBS)])

    def residues(self, at: int, count: int, bound: int, stride: int = 1) -> list[int]:
        """Reads numbers whose limbs are stride words apart, and checks their bound."""
        limbs = [as_number(self.load(at + 8 * stride * i, 1)[0]) for i in range(count * LIMBS)]
        require(all(limb.most <= bound for limb in limbs), "a result may pass its bound")
        return [
            sum(limbs[first + i].value << 51 * i for i in range(LIMBS)) % P for first in range(0, len(limbs), LIMBS)
        ]

    def lanes(self, at: int, count: int, bound: int) -> list[list[int]]:
        """Reads elements, and returns each lane's numbers."""
        return [self.residues(at + 8 * lane, count, bound, LANES) for lane in range(LANES)]


# The formulas are those of RFC 8032, section 5.1.4.
def finished(e: int, f: int, g: int, h: int) -> list[int]:
    return [e * f % P, g * h % P, f * g % P, e * h % P]


def added(p: list[int], y_plus_x: int, y_minus_x: int, t2d: int, z2: int) -> list[int]:
    x, y, z, t = p
    a, b, c, d = (y - x) * y_minus_x, (y + x) * y_plus_x, t * t2d, 2 * z * z2
    return finished(b - a, d - c, d + c, b + a)


def doubled(p: list[int]) -> list[int]:
    x, y, z, _ = p
    return finished(x * x + y * y - (x + y) ** 2, 2 * z * z + x * x - y * y, x * x - y * y, x * x + y * y)


def check_field(m: Machine, kernel: str) -> None:
    count = 2
    formulas: dict[str, Callable[[int, int], int]] = {"mul": int.__mul__, "add": int.__add__, "sub": int.__sub__}
    for place in range(3):  # the output is a, b or neither
        for name, formula in formulas.items():
            a, b, other = (m.numbers(count * LANES, TIGHT) for _ in range(3))
            out = (a, b, other)[place]
            pairs = zip(m.lanes(a, count, TIGHT), m.lanes(b, count, TIGHT))
            want = [[n % P for n in map(formula, xs, ys)] for xs, ys in pairs]
            m.call(f"{name}Elements{kernel}", out, a, b, count)
            require(m.lanes(out, count, TIGHT) == want, f"{name}Elements is wrong")
        a, other = m.numbers(count * LANES, TIGHT), m.numbers(count * LANES, TIGHT)
        out, rounds = (a, other, other)[place], (2, 1, 3)[place]
        want = [[pow(x, 2**rounds, P) for x in xs] for xs in m.lanes(a, count, TIGHT)]
        m.call(f"squareElements{kernel}", out, a, count, rounds)
        require(m.lanes(out, count, TIGHT) == want, "squareElements is wrong")
    a = m.numbers(count * LANES, LOOSE)
    m.call(f"reduceElements{kernel}", a, a, count)
    m.lanes(a, count, 2**51 - 1)


def check_points(m: Machine, kernel: str) -> None:
    for place in range(3):  # the output is p, q or neither
        p, q, other = (m.numbers(4 * LANES, LOOSE) for _ in range(3))
        out, two_d = (p, q, other)[place], m.numbers(LANES, TIGHT)
        inputs = zip(m.lanes(p, 4, LOOSE), m.lanes(q, 4, LOOSE), m.lanes(two_d, 1, TIGHT))
        want = [added(first, y + x, y - x, t * k, z) for first, (x, y, z, t), (k,) in inputs]
        m.call(f"addPoints{kernel}", out, p, q, two_d)
        require(m.lanes(out, 4, LOOSE) == want, "addPoints is wrong")
    for rounds in (1, 3):
        p = m.numbers(4 * LANES, LOOSE)
        want = m.lanes(p, 4, LOOSE)
        for _ in range(rounds):
            want = [doubled(point) for point in want]
        m.call(f"doublePoint{kernel}", p, rounds)
        require(m.lanes(p, 4, LOOSE) == want, "doublePoint is wrong")
    out, row = m.numbers(4 * LANES, LOOSE), m.numbers(4 * LANES, LOOSE)
    m.call(f"loadRow{kernel}", out, row)
    want = [m.residues(row + lane * BUCKET_SIZE, 4, LOOSE) for lane in range(LANES)]
    require(m.lanes(out, 4, LOOSE) == want, "loadRow is wrong")


def check_buckets(m: Machine, kernel: str, shift: int, width: int) -> None:
    """Gives every lane the least and the greatest digit, those around zero, and a random one."""
    mask, bias = 2**width - 1, 2 ** (width - 1) - 1
    buckets = (bias + 2) * LANES
    rows = m.numbers(4 * buckets, LOOSE)
    want = [m.residues(rows + i * BUCKET_SIZE, 4, LOOSE) for i in range(buckets)]
    digits = [-bias, bias + 1, -1, 0, 1, random.randint(-bias, bias)]
    words: list[Word] = []
    for term in range(len(digits) + 1):  # the last is only read
        point = m.numbers(3, TIGHT)
        y_plus_x, y_minus_x, xy2d = m.residues(point, 3, TIGHT)
        scalar = random.getrandbits(128)
        for lane in range(LANES if term < len(digits) else 0):
            digit, place = digits[(term + lane) % len(digits)], 16 * lane + shift
            scalar = scalar & ~(mask << place) | (digit + bias) << place
            signed = (y_minus_x, y_plus_x, -xy2d) if digit < 0 else (y_plus_x, y_minus_x, xy2d)
            bucket = abs(digit) * LANES + lane
            want[bucket] = added(want[bucket], *signed, 1)
        words += [*m.load(point, 3 * LIMBS), exactly(scalar % 2**64), exactly(scalar >> 64)]
    m.call(f"fillBuckets{kernel}", rows, m.allot(words), len(digits), shift, mask, bias)
    require([m.residues(rows + i * BUCKET_SIZE, 4, LOOSE) for i in range(buckets)] == want, "fillBuckets is wrong")


def prove(source: str, kernel: str) -> None:
    m = Machine(source)
    check_field(m, kernel)
    check_points(m, kernel)
    for plan in ((4, 4, 4, 4), (5, 5, 6), (8, 8)):
        for i, width in enumerate(plan):
            check_buckets(m, kernel, sum(plan[:i]), width)


def main() -> None:
    path = Path(sys.argv[1]) if len(sys.argv) > 1 else Path(__file__).parent.parent / "kernel_amd64.s"
    for kernel in ("IFMA", "AVX2"):
        try:
            prove(path.read_text(encoding="utf-8"), kernel)
        except Flaw as flaw:
            sys.exit(f"{kernel}: {flaw}")
        print(f"{kernel}: the ranges and formulas hold")


if __name__ == "__main__":
    main()
