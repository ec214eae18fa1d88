//go:build !purego

package sha16

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

var (
	hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	hasPairs   = cpu.X86.HasAVX && cpuid.CPU.Supports(cpuid.SHA)
)
