package votes

// directory divides a list that is sorted by voters' tags into even ranges of tags, and has the place at which each begins.
//
// Each vote is looked up several times among thousands of voters, from a cold cache. Keys are spread evenly, so this
// leaves a step or two of a binary search, which still bounds the work for any other keys. The zero value leaves the whole list.
type directory struct{ starts []int32 }

// newDirectory returns the directory of a list of some length. It has at least one range.
func newDirectory(ranges, length int, tagAt func(place int) uint32) directory {
	d := directory{make([]int32, max(1, ranges)+1)}
	for place := range length {
		d.starts[d.rangeOf(tagAt(place))+1]++
	}
	for i := 1; i < len(d.starts); i++ {
		d.starts[i] += d.starts[i-1]
	}
	return d
}

func (d directory) rangeOf(tag uint32) int { return int(uint64(tag) * uint64(len(d.starts)-1) >> 32) }

// around returns the places in the list, from first up to, but without, end, among which a tag is or belongs.
func (d directory) around(tag uint32, length int) (first, end int) {
	if d.starts == nil {
		return 0, length
	}
	i := d.rangeOf(tag)
	return int(d.starts[i]), int(d.starts[i+1])
}

// inserted notes that the list has gained an entry.
func (d directory) inserted(tag uint32) {
	if d.starts == nil {
		return
	}
	later := d.starts[d.rangeOf(tag)+1:]
	for i := range later {
		later[i]++
	}
}
