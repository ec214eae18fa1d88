package fft

// row is 64 symbols of one position. Shreds are decoded a row at a time.
type row = [rowBytes]byte

const (
	rowBytes = 128
	// A transform goes depth first, down to leaves that fit the first cache. It skips the nodes that have no shred.
	leafRows = 64
	// tileRows rows of every span fit that cache together.
	tileRows = 16
)

// loops is the assembly for one instruction set. rows_amd64.go describes them.
type loops struct {
	gather, scatter            func(rows *row, shreds **byte, weights *symbol, count, offset int)
	addScaled                  func(to, from *row, count int, by *symbol)
	forwardStage, inverseStage func(rows *row, groups, half int, twiddles *symbol)
	addRows                    func(to, from *row, groups, half int)
}

// roomRows returns what decodeRow needs: the coefficients of the known spans, which those of the missing ones replace, and their tiles.
func (d *decoder) roomRows() int {
	return max(len(d.known), len(d.missing))<<d.stages + len(d.missing)*tileRows
}

// decodeRow recovers 128 bytes of each missing shred.
func (d *decoder) decodeRow(room []row, offset int) {
	size := 1 << d.stages
	for i := range d.known {
		d.interpolate(&d.known[i], room[i*size:][:size], 1, offset)
	}
	tiles := room[len(room)-len(d.missing)*tileRows:]
	for at := 0; at < size; at += tileRows {
		clear(tiles)
		for i := range d.missing {
			d.mix(&tiles[i*tileRows], i, room, at)
		}
		for i := range d.missing { // no later tile reads these rows
			copy(room[i*size+at:][:tileRows], tiles[i*tileRows:])
		}
	}
	for i := range d.missing {
		d.evaluate(&d.missing[i], room[i*size:][:size], 1, offset)
	}
}

// interpolate sets rows to the coefficients for one node of a span.
func (d *decoder) interpolate(s *span, rows []row, node, offset int) {
	size, twiddles := len(rows), d.twiddles[s.first:]
	switch {
	case !s.held[node]:
		clear(rows)
	case size <= leafRows:
		at := node*size - len(s.shreds)
		d.gather(&rows[0], &s.shreds[at], &d.weights[s.first+at], size, offset)
		for groups := size / 2; groups >= 1; groups /= 2 {
			d.inverseStage(&rows[0], groups, size/groups/2, &twiddles[node*groups])
		}
	default:
		d.interpolate(s, rows[:size/2], 2*node, offset)
		d.interpolate(s, rows[size/2:], 2*node+1, offset)
		d.inverseStage(&rows[0], 1, size/2, &twiddles[node])
	}
}

// mix adds to a tile the coefficients of a missing span's sum, from an index on.
func (d *decoder) mix(tile *row, missing int, room []row, at int) {
	size := 1 << d.stages
	for i := range d.known {
		coefficients := room[i*size+at:]
		if d.known[i].first != d.missing[missing].first {
			d.addScaled(tile, &coefficients[0], tileRows, &d.mixing[missing*len(d.known)+i])
			continue
		}
		// In this basis, the derivative moves each coefficient to every index that lacks one of its index's bits.
		for bit := 1; bit < size; bit *= 2 {
			if half := min(bit, tileRows); at&bit == 0 {
				d.addRows(tile, &coefficients[bit], ceilDiv(tileRows, 2*half), half)
			}
		}
	}
}

// evaluate writes the shreds of one node of a span, whose coefficients it overwrites.
func (d *decoder) evaluate(s *span, rows []row, node, offset int) {
	size, twiddles := len(rows), d.twiddles[s.first:]
	switch {
	case !s.held[node]:
	case size <= leafRows:
		for groups := 1; groups < size; groups *= 2 {
			d.forwardStage(&rows[0], groups, size/groups/2, &twiddles[node*groups])
		}
		at := node*size - len(s.shreds)
		d.scatter(&rows[0], &s.shreds[at], &d.weights[s.first+at], size, offset)
	default:
		d.forwardStage(&rows[0], 1, size/2, &twiddles[node])
		d.evaluate(s, rows[:size/2], 2*node, offset)
		d.evaluate(s, rows[size/2:], 2*node+1, offset)
	}
}
