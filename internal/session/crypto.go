// Package session keeps authenticated, encrypted sessions between nodes.
package session

// Crypto is all the cryptography and encoding of sessions. One value may serve many nodes at once.
type Crypto interface{}

// Noise returns the real thing.
func Noise() Crypto { return nil }
