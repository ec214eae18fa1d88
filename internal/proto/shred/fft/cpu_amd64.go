//go:build !purego

package fft

import "golang.org/x/sys/cpu"

// usable returns the loops that this processor runs, the fastest first.
func usable() (all []*loops) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512GFNI {
		all = append(all, &loops{gatherGFNI, scatterGFNI, addScaledGFNI, forwardStageGFNI, inverseStageGFNI, addRowsGFNI})
	}
	if cpu.X86.HasAVX2 {
		all = append(all, &loops{gatherAVX2, scatterAVX2, addScaledAVX2, forwardStageAVX2, inverseStageAVX2, addRowsAVX2})
	}
	return all
}
