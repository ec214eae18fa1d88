//go:build !purego

package gfni

import "golang.org/x/sys/cpu"

var supported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512GFNI
