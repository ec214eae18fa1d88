//go:build !amd64 || purego

package sha16

const supported = false

func compress(*[8][Lanes]uint32, *[Lanes]*byte, int) { panic("sha16: no vector code") }
