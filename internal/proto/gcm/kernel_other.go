//go:build !amd64 || purego

package gcm

const supported = false

func seal(*tables, *byte, *byte, int, int, uint32) { panic("unreachable") }

func open(*tables, *byte, int, int, uint32) bool { panic("unreachable") }

func multiply(_, _, _ *element) { panic("unreachable") }

func subWord(uint32) uint32 { panic("unreachable") }
