package ident

import (
	"encoding/binary"
	"slices"
)

// Less is Compare for lists of hundreds of thousands of keys, nearly all of which differ in their first bytes.
func (k *Key) Less(other *Key) bool {
	if a, b := binary.BigEndian.Uint64(k[:]), binary.BigEndian.Uint64(other[:]); a != b {
		return a < b
	}
	return *k != *other && k.Compare(*other) < 0
}

// Without returns the keys of a sorted list without repeats that another lacks.
func Without(keys, others []Key) []Key {
	rest := slices.Grow([]Key(nil), max(0, len(keys)-len(others)))
	for i := range keys {
		for len(others) > 0 && others[0].Less(&keys[i]) {
			others = others[1:]
		}
		if len(others) > 0 && others[0] == keys[i] {
			others = others[1:]
		} else {
			rest = appendDoubling(rest, keys[i])
		}
	}
	return rest
}

// Differences is Without both ways, in one pass.
func Differences(a, b []Key) (onlyA, onlyB []Key) {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] == b[0]:
			a, b = a[1:], b[1:]
		case a[0].Less(&b[0]):
			onlyA, a = appendDoubling(onlyA, a[0]), a[1:]
		default:
			onlyB, b = appendDoubling(onlyB, b[0]), b[1:]
		}
	}
	return append(onlyA, a...), append(onlyB, b...)
}

// appendDoubling leaves less garbage than append, which grows a large slice by a quarter at a time.
func appendDoubling(keys []Key, key Key) []Key {
	if len(keys) == cap(keys) {
		keys = slices.Grow(keys, len(keys))
	}
	return append(keys, key)
}

// Union merges two sorted lists without repeats into a new one.
func Union(a, b []Key) []Key {
	all := slices.Grow([]Key(nil), len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if b[0].Less(&a[0]) {
			a, b = b, a
		} else if a[0] == b[0] {
			b = b[1:]
		}
		all, a = append(all, a[0]), a[1:]
	}
	return append(append(all, a...), b...)
}

// Sorted returns a sorted copy of some keys, without repeats.
func Sorted(keys []Key) []Key {
	keys = append([]Key(nil), keys...)
	slices.SortFunc(keys, Key.Compare)
	return slices.Compact(keys)
}

// Has reports whether a sorted list has a key.
func Has(keys []Key, key Key) bool {
	_, found := slices.BinarySearchFunc(keys, key, Key.Compare)
	return found
}
