package wire

// NoncesPerQuery is how many nonces the tries of one Digest take turns with. They differ only in their lowest bits.
// A receiver just echoes the nonce.
const NoncesPerQuery = 16

// QueryOf returns the nonce of a Digest's first try, given that of any.
func QueryOf(nonce uint32) uint32 { return nonce &^ (NoncesPerQuery - 1) }
