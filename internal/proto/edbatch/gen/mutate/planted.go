package main

const (
	drawCoefficient = `z := w.coefficient\(\)`
	finishChunk     = `w.sum.add\(w.nonces.*`
	falseYes        = "false yes"
)

// planted has bugs that accept every good batch, so that no use of the product would show them. Most let
// a test produce a false yes. The others only make a forgery possible, and are caught by what they break.
var planted = []mutant{
	{"no term reaches a bucket", assembly, `(TEXT ·fillBuckets.*\n)`, "$1\tRET\n", falseYes},
	{"every digit is zero", assembly, `\tVPABSD +(\w+), (\w+)`, "\tVPSUBQ $1, $1, $2", falseYes},
	{"s may be L or more", "verifier.go", `if !s.belowOrder\(\)`, "if false", falseYes},
	{"s may be L or more in one lane", "verifier.go", `if !s.belowOrder\(\)`, "if lane != 5 && !s.belowOrder()", falseYes},
	{"s may be L", "scalar.go", `return borrow == 1`, "return borrow == 1 || *x == order", falseYes},
	{"every z is 1", "verifier.go", drawCoefficient, "z := uint128{1}", falseYes},
	{"z is zero in one lane", "verifier.go", drawCoefficient, "$0; if lane == 7 { z = uint128{} }", falseYes},
	{"z is zero at the end of a chunk", "verifier.go", drawCoefficient, "$0; if first+lane == chunkSize-1 { z = uint128{} }", falseYes},
	{"z is zero in a last, lone lane", "verifier.go", drawCoefficient, "$0; if first > 0 && len(group) == 1 { z = uint128{} }", falseYes},
	{"each chunk has the same z", "verifier.go", finishChunk, "$0; w.random.Seed(w.seed)", falseYes},
	{"z has 8 bits", "verifier.go", drawCoefficient, "$0; z = uint128{z[0] & 255}", falseYes},
	{"z has 64 bits", "verifier.go", drawCoefficient, "$0; z[1] = 0", "bit 64 was set in 0"},
	{"the seed is fixed", "verifier.go", `Read\(w.seed\[:\]\)`, "Read(nil)", "coefficients differ"},
	{"only the first chunk counts", "verifier.go", finishChunk, "$0; break", falseYes},
	{"only the first part counts", "verifier.go", `(maxSigners && !w.addKeys\(cache\) \{\s+return false\s+\})`, "maxSigners { break }", falseYes},
	{"keys that begin alike are one", "signers.go", `s.list\[\*hint\].key != \*key`, "[8]byte(s.list[*hint].key[:]) != [8]byte(key[:])", falseYes},
	{"a chunk that fails is skipped", "verifier.go", `(w.setNonces\(chunk\) \{\s+)return false`, "${1}w.signers.count = 0; continue", falseYes},
	{"an R that is no point is overlooked", "verifier.go", `(decode\(encodings.*\s+)return false`, "${1}return true", falseYes},
	{"a key that is no point is overlooked", "keys.go", `(decode\(keys.*\s+)return false`, "${1}return true", falseYes},
	{"the cache overlooks a key's last byte", "keys.go", `key.key != chunk\[i\].key`, "[31]byte(key.key[:]) != [31]byte(chunk[i].key[:])", falseYes},
	{"a point may be off the curve", "decode.go", `if !t.isZero\(i\)`, "if i != 3 && !t.isZero(i)", "decoded is true"},
	{"a large vote is not hashed", "hash.go", `long \|= 1 << lane`, "", "LargeVotesAreVerified"},
	{"a sum of zeros is the identity", "sum.go", ` && z != residue\{\}`, "", "OnlyTheIdentity"},
}
