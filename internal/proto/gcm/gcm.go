// Package gcm seals and opens packets in place with AES-256-GCM, under the nonces of the Noise protocol.
//
// On processors with VAES and VPCLMULQDQ, a packet of about a datagram's size takes one pass of vector code, which encrypts and
// hashes side by side. All else is left to the standard library, and the bytes are the same. No branch or address depends on a secret.
package gcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
	"encoding/binary"
	"sync"
)

// TagSize is what sealing adds to a text.
const TagSize = 16

const (
	blockSize = aes.BlockSize
	// The vector code takes texts of more than its step of sixteen blocks. Shorter ones gain little, and a session that carries
	// only those needs no tables.
	minText, maxText = 16*blockSize + 1, (maxBlocks - 2) * blockSize
	// edge is how much of either end of a text the vector code needs in place.
	edge = 2 * blockSize
)

// Key is one direction of a session. Several goroutines may use it at once.
type Key struct {
	standard cipher.AEAD
	tables   func() *tables // nil without the vector code
}

// nonces saves an allocation for each packet, since the standard cipher is an interface.
var nonces = sync.Pool{New: func() any { return new([12]byte) }}

// New returns the cipher for a secret.
func New(secret [32]byte) (*Key, error) {
	block, err := aes.NewCipher(secret[:])
	if err != nil {
		return nil, err
	}
	k := new(Key)
	if supported && !fips140.Enabled() {
		k.tables = sync.OnceValue(func() *tables { return newTables(secret) })
	}
	k.standard, err = cipher.NewGCM(block)
	return k, err
}

func (k *Key) suits(head, text int) bool {
	return k.tables != nil && minText <= text && text <= maxText && uint(head) <= blockSize
}

// Seal encrypts a packet but for its first head bytes, which it only authenticates, and its last TagSize, where it puts the tag.
// The text ends with tail, for which the packet only has the room, so that it need not be copied. A counter must never be used twice.
func (k *Key) Seal(packet []byte, head int, tail []byte, counter uint32) {
	text := packet[head : len(packet)-TagSize]
	at, vector := len(text)-len(tail), k.suits(head, len(text))
	if vector && at <= edge {
		copy(text[at:edge], tail)
		copy(text[len(text)-edge:], tail[len(tail)-edge:])
		seal(k.tables(), &packet[0], &tail[len(tail)-1], head, len(text), counter)
		return
	}
	if copy(text[at:], tail); vector {
		seal(k.tables(), &packet[0], &text[len(text)-1], head, len(text), counter)
		return
	}
	nonce := nonces.Get().(*[12]byte)
	binary.BigEndian.PutUint32(nonce[8:], counter)
	k.standard.Seal(text[:0], nonce[:], text, packet[:head])
	nonces.Put(nonce)
}

// Open undoes Seal, and returns the text. That of a packet which is not authentic is wiped.
func (k *Key) Open(packet []byte, head int, counter uint32) (text []byte, authentic bool) {
	if len(packet) < head+TagSize {
		return nil, false
	}
	end := len(packet) - TagSize
	if text = packet[head:end:end]; k.suits(head, len(text)) {
		authentic = open(k.tables(), &packet[0], head, len(text), counter)
	} else {
		nonce := nonces.Get().(*[12]byte)
		binary.BigEndian.PutUint32(nonce[8:], counter)
		_, err := k.standard.Open(text[:0], nonce[:], packet[head:], packet[:head])
		nonces.Put(nonce)
		authentic = err == nil
	}
	if !authentic {
		clear(text)
		return nil, false
	}
	return text, true
}
