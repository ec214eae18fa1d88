//go:build amd64 && !purego

package edbatch

// decoder turns a chunk of encodings into points.
type decoder struct {
	// x and y are the points.
	x, y    column
	u, v, t column
	scratch [2]column
}

// decode sets x and y, or returns false if an encoding is of no point. As ZIP 215 demands, it accepts a y
// of p or more, and a sign bit on an x of zero.
//
// The curve's equation gives x^2 = u/v, with u = y^2-1 and v = dy^2+1, which is never zero. If there is
// a root, it is u(uv)^((p-5)/8), or that times the root of -1.
func (d *decoder) decode(encodings []*[32]byte) bool {
	f := fieldFor(len(encodings))
	x, y, u, v, t := &d.x, &d.y, &d.u, &d.v, &d.t
	for i, encoding := range encodings {
		r := residueOf(encoding)
		y.set(i, &r)
	}
	f.square(t, y, 1)
	f.sub(u, t, ones)
	f.mul(v, t, ds)
	f.add(v, v, ones)
	f.mul(t, u, v)
	f.power(x, t, &d.scratch)
	f.mul(x, x, u)

	d.measureError(f)
	for i := range encodings {
		factor := &rootOfMinusOne
		if t.isZero(i) {
			factor = &one
		}
		t.set(i, factor)
	}
	f.mul(x, x, t)

	// However x was found, this shows that (x, y) is on the curve.
	d.measureError(f)
	for i := range encodings {
		if !t.isZero(i) {
			return false
		}
	}

	f.reduce(x)
	signs := [2]*residue{&one, &minusOne}
	for i, encoding := range encodings {
		t.set(i, signs[x.parity(i)^encoding[31]>>7])
	}
	f.mul(x, x, t)
	return true
}

// measureError sets t to vx^2 - u, reduced.
func (d *decoder) measureError(f field) {
	f.square(&d.t, &d.x, 1)
	f.mul(&d.t, &d.t, &d.v)
	f.sub(&d.t, &d.t, &d.u)
	f.reduce(&d.t)
}

// export writes the first len(to) points.
func (d *decoder) export(to []*affine) {
	f := fieldFor(len(to))
	f.add(&d.u, &d.y, &d.x)
	f.sub(&d.v, &d.y, &d.x)
	f.mul(&d.t, &d.x, &d.y)
	f.mul(&d.t, &d.t, twoDs)
	for i, p := range to {
		d.u.get(i, &p.yPlusX)
		d.v.get(i, &p.yMinusX)
		d.t.get(i, &p.xy2d)
	}
}

// shift multiplies the first n points by 2^halfBits.
func (d *decoder) shift(n int, p *point) {
	f := fieldFor(n)
	z, inverse := &d.u, &d.v
	for i := range int(f) {
		// Doubling does not read p.t.
		p.x, p.y, p.z = looseElement(d.x[i]), looseElement(d.y[i]), looseElement(ones[0])
		asm.doublePoint(p, halfBits)
		asm.reduceElements(&d.x[i], &p.x, 1)
		asm.reduceElements(&d.y[i], &p.y, 1)
		asm.reduceElements(&z[i], &p.z, 1)
	}
	f.invert(inverse, z, &d.scratch)
	f.mul(&d.x, &d.x, inverse)
	f.mul(&d.y, &d.y, inverse)
}
