package network

import (
	"fmt"
	"strconv"
)

// Spell quotes a network's name for a message in which it differs from another. Names are compared
// byte by byte, so it shows the characters that can hide a difference.
func Spell(name string) string {
	plain, escaped := strconv.Quote(name), strconv.QuoteToASCII(name)
	if plain == escaped {
		return plain
	}
	return fmt.Sprintf("%s (spelt %s: a name that looks the same in another Unicode form, as some editors save accents, is another network)", plain, escaped)
}
