//go:build !amd64 || purego

package gfni

const (
	supported = false
	noCode    = "gfni: no vector code"
)

func gather(*row, **byte, *factor, int, int)  { panic(noCode) }
func scatter(*row, **byte, *factor, int, int) { panic(noCode) }
func addScaled(*row, *row, int, *factor)      { panic(noCode) }
func forwardStage(*row, int, int, *factor)    { panic(noCode) }
func inverseStage(*row, int, int, *factor)    { panic(noCode) }
func addUpperHalves(*row, *row, int, int)     { panic(noCode) }
