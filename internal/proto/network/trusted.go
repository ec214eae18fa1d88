package network

import (
	"fmt"
	"slices"
	"strings"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// MaxTrusted bounds a list of trusted nodes. A start and a publish ask each of them.
const MaxTrusted = 16

// Trusted is a node that the network file or the operator names by its key.
type Trusted struct {
	Key     ident.Key
	Address string // HOST:PORT
}

func (t Trusted) String() string { return t.Key.String() + "@" + t.Address }

// ParseTrusted reads KEY@HOST:PORT.
func ParseTrusted(text string) (t Trusted, err error) {
	key, address, found := strings.Cut(strings.TrimSpace(text), "@")
	if !found {
		return t, fmt.Errorf("%q is not KEY@HOST:PORT: put the key that `larkcast init` prints on that node before its address", text)
	}
	if err := parseKey(&t.Key, key); err != nil {
		return t, fmt.Errorf("%w: use the key that `larkcast init` prints on that node", err)
	}
	t.Address = address
	return t, CheckAddress(address)
}

// ParseTrustedList reads the entries of a setting, and sorts them by key.
func ParseTrustedList(setting string, texts []string) ([]Trusted, error) {
	if len(texts) > MaxTrusted {
		return nil, fmt.Errorf("%s lists %d nodes: give %d at most", setting, len(texts), MaxTrusted)
	}
	var list []Trusted
	for i, text := range texts {
		t, err := ParseTrusted(text)
		if err != nil {
			return nil, fmt.Errorf("%s, entry %d: %w", setting, i+1, err)
		}
		if first := slices.IndexFunc(list, func(other Trusted) bool { return other.Key == t.Key }); first >= 0 {
			return nil, fmt.Errorf("%s, entry %d: it has the key of entry %d: list each node once, by a name if it has two addresses", setting, i+1, first+1)
		}
		list = append(list, t)
	}
	slices.SortFunc(list, func(a, b Trusted) int { return a.Key.Compare(b.Key) })
	return list, nil
}

// IsTrusted reports whether the network file lists a node's key as trusted.
func (n *Network) IsTrusted(key ident.Key) bool {
	return slices.ContainsFunc(n.Trusted, func(t Trusted) bool { return t.Key == key })
}

// KeysOf returns the keys of some trusted nodes, sorted.
func KeysOf(nodes []Trusted) []ident.Key {
	var keys []ident.Key
	for _, t := range nodes {
		keys = append(keys, t.Key)
	}
	return ident.Sorted(keys)
}
