//go:build !amd64 || purego

package sha16

var hasVectors, hasPairs = false, false

func compress(*[8][Lanes]uint32, *[Lanes]*byte, int) { panic("sha16: no vector code") }
func compressPair(*[2][8]uint32, *byte, *byte, int)  { panic("sha16: no vector code") }
