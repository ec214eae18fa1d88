package memfs

import (
	"io"
	"math/rand/v2"
	"slices"
	"sort"
)

// extent is what one Write wrote. Its bytes are shared and never changed.
type extent struct {
	offset int64
	bytes  []byte
	// doomed bytes can be read but will never reach the disk: as in Linux, a failed sync leaves
	// them marked clean.
	doomed bool
}

func (e extent) end() int64 { return e.offset + int64(len(e.bytes)) }

// content is a file's bytes. Only appending changes one in place, so a clipped copy is a snapshot.
type content []extent

func (c content) size() int64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].end()
}

func (c content) append(p []byte) content {
	if len(p) == 0 {
		return c
	}
	return append(c, extent{offset: c.size(), bytes: p})
}

// zeros is what the holes in all files are cut from.
var zeros [4 << 20]byte

// place returns a copy with p at an offset.
func (c content) place(p []byte, offset int64) content {
	placed, end := c.cut(offset), offset+int64(len(p))
	for placed.size() < offset {
		placed = placed.append(zeros[:min(offset-placed.size(), int64(len(zeros)))])
	}
	placed = placed.append(p)
	for _, e := range c[c.at(end):] {
		skipped := max(0, end-e.offset)
		e.offset, e.bytes = e.offset+skipped, e.bytes[skipped:]
		placed = append(placed, e)
	}
	return placed
}

// at returns the index of the extent that holds offset, or len(c).
func (c content) at(offset int64) int {
	return sort.Search(len(c), func(i int) bool { return c[i].end() > offset })
}

func (c content) read(offset int64, n int) ([]byte, error) {
	if offset+int64(n) > c.size() {
		return nil, io.EOF
	}
	var joined []byte
	shared := true // joined is the writer's own memory
	for i := c.at(offset); len(joined) < n; i++ {
		part := c[i].bytes[max(0, offset-c[i].offset):]
		part = part[:min(len(part), n-len(joined))]
		switch longer := len(joined) + len(part); {
		case joined == nil:
			joined = part
		case !shared:
			joined = append(joined, part...)
		case longer <= cap(joined) && &joined[:longer][len(joined)] == &part[0]:
			joined = joined[:longer]
		default:
			joined, shared = append(slices.Clip(joined), part...), false
		}
	}
	return joined, nil
}

// cut returns a copy of the first size bytes.
func (c content) cut(size int64) content {
	i := c.at(size)
	kept := slices.Clone(c[:i])
	if i < len(c) && c[i].offset < size {
		last := c[i]
		last.bytes = last.bytes[:size-last.offset]
		kept = append(kept, last)
	}
	return kept
}

// flip returns a copy in which the byte at offset has the bits of mask inverted.
func (c content) flip(offset int64, mask byte) content {
	i := c.at(offset)
	if i == len(c) {
		return c
	}
	c = slices.Clone(c)
	c[i].bytes = slices.Clone(c[i].bytes)
	c[i].bytes[offset-c[i].offset] ^= mask
	return c
}

type inode struct {
	data   content // what a reader sees
	synced content // data as of the last sync
	clean  int64   // how many leading bytes the two have in common
}

func (n *inode) truncate(size int64) {
	n.data, n.clean = n.data.cut(size), min(n.clean, size)
}

// redirty lets the next sync write the extents from first to end, if a failed one has passed them over.
func (n *inode) redirty(first, end int64) {
	n.data = slices.Clone(n.data)
	for i := n.data.at(first); i < len(n.data) && n.data[i].offset < end; i++ {
		if e := &n.data[i]; e.doomed {
			e.doomed, n.clean = false, min(n.clean, e.offset)
		}
	}
}

func (n *inode) sync(succeeded bool) {
	if succeeded {
		n.synced, n.clean = slices.Clip(n.data), n.data.size()
		return
	}
	n.data = slices.Clone(n.data)
	for i := n.data.at(n.clean); i < len(n.data); i++ {
		n.data[i].doomed = true
	}
}

// afterPowerLoss returns the file as a restart finds it: as it was synced, or with any length of
// the later writes, each of which is whole, or has zeros or noise in some part.
func (n *inode) afterPowerLoss(r *rand.Rand) *inode {
	data, clean := n.data, n.clean
	if dirty := data.size() - clean; dirty > 0 || n.synced.size() > clean {
		switch r.IntN(3) {
		case 0:
			data, clean = n.synced, n.synced.size()
		case 1:
			data = data.cut(clean + r.Int64N(dirty+1))
		}
	}
	var after content
	for _, e := range data {
		switch {
		case e.doomed:
			e.bytes = make([]byte, len(e.bytes))
		case e.offset >= clean && r.IntN(3) == 0:
			e.bytes = tear(e.bytes, r)
		}
		after = after.append(e.bytes)
	}
	return settled(after)
}

func settled(data content) *inode {
	data = slices.Clip(data)
	return &inode{data: data, synced: data, clean: data.size()}
}

// sector is the most noise that a torn write leaves.
const sector = 512

func tear(written []byte, r *rand.Rand) []byte {
	torn := slices.Clone(written)
	first := r.IntN(len(torn))
	lost := torn[first : first+1+r.IntN(len(torn)-first)]
	clear(lost)
	if r.IntN(2) == 0 {
		for i := range lost[:min(len(lost), sector)] {
			lost[i] = byte(r.Uint32())
		}
	}
	return torn
}
