package sha16

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
)

// State is SHA-256's eight words between two blocks, each with its high byte first.
type State = [sha256.Size]byte

// The library marshals a hash as this tag, the State, a block of pending bytes and the count of all bytes.
const stateTag = "sha\x03"

// StateOf returns the state of a library's hash that has been given whole blocks.
func StateOf(h hash.Hash) State {
	marshaled, err := h.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil {
		panic(err) // it has no way to fail
	}
	return State(marshaled[len(stateTag):])
}

// From returns a hash that has a state after so many bytes, which are whole blocks.
func From(state State, bytes int) hash.Hash {
	h, marshaled := sha256.New(), append(append([]byte(stateTag), state[:]...), make([]byte, sha256.BlockSize)...)
	if err := h.(encoding.BinaryUnmarshaler).UnmarshalBinary(binary.BigEndian.AppendUint64(marshaled, uint64(bytes))); err != nil {
		panic(err) // the library goes on reading what it once wrote
	}
	return h
}

// Resume takes each state on through its message. The messages have one length, which is whole blocks.
func Resume(states *[Lanes]State, messages *[Lanes][]byte) {
	if !together(Lanes) {
		for lane, message := range messages {
			h := From(states[lane], 0)
			h.Write(message)
			states[lane] = StateOf(h)
		}
		return
	}
	// The scheduler cannot preempt assembly, so it is given a little at a time.
	const slice = 16 << 10
	var words [8][Lanes]uint32
	for lane := range states {
		for word := range words {
			words[word][lane] = binary.BigEndian.Uint32(states[lane][4*word:])
		}
	}
	for at, size := 0, len(messages[0]); at < size; at += slice {
		var starts [Lanes]*byte
		for lane, message := range messages {
			starts[lane] = &message[:size][at]
		}
		compressFirst(Lanes, &words, &starts, min(slice, size-at))
	}
	for lane := range states {
		for word := range words {
			binary.BigEndian.PutUint32(states[lane][4*word:], words[word][lane])
		}
	}
}
