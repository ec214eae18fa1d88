package block

// Midstate is the state of SHA-256 at the end of one of a body's segments. Whoever knows them can hash the segments side
// by side, and so check them all. They are only advice: nobody signs them, and a false one just costs that time.
type Midstate [32]byte

const (
	// Segments come in groups, of as many as are hashed at once. A group has at least groupBytes, unless it is the only one.
	groupSegments, groupBytes, maxGroups = 16, 4 << 20, 8
	// leastSegmented is the least body that has segments. It has four long data stripes for each, so that a midstate is rarely lost.
	leastSegmented = 1 << 20
	hashBlock      = 64
)

// Segments returns how many segments a body of some size begins with, and their length. A short rest follows them.
func Segments(size int) (count, length int) {
	if size < leastSegmented {
		return 0, 0
	}
	count = groupSegments * min(max(size/groupBytes, 1), maxGroups)
	// An odd number of blocks keeps the segments from competing for the same lines of a cache.
	return count, ((size/count/hashBlock - 1) | 1) * hashBlock
}
