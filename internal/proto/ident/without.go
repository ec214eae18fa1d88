package ident

// Without returns those of some keys that another list lacks, in one pass over both. Both are sorted.
func Without(keys, others []Key) (rest []Key) {
	for _, key := range keys {
		for len(others) > 0 && others[0] != key && others[0].Compare(key) < 0 {
			others = others[1:]
		}
		if len(others) == 0 || others[0] != key {
			rest = append(rest, key)
		}
	}
	return rest
}
