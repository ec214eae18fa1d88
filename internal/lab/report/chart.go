package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// The geometry and colours of every chart.
const (
	chartWidth                = 640
	plotLeft, plotRight       = 58, chartWidth - 18
	legendTop, legendLine     = 16, 18
	axisRoom                  = 44  // below the plot, for its ticks and title
	letterWidth               = 6.8 // a generous mean, in the charts' font
	ink, faint, grid, warning = "#1c2430", "#66707e", "#e4e7ec", "#c62828"
)

// palette tells series apart for most kinds of colour vision.
var palette = []string{"#0072b2", "#009e73", "#e69f00", "#cc79a7", "#56b4e9", "#d55e00", "#7f6bd0", "#8a7a2e"}

func colour(series int) string { return palette[series%len(palette)] }

// chart is a drawing, which the template "chart" writes as SVG.
type chart struct {
	Title         string
	Width, Height float64
	Strokes       []stroke
	Labels        []label
	top, bottom   float64 // of the plot
}

// stroke is a path. Bars are thick strokes, and dots are round strokes of no length.
type stroke struct {
	Path, Colour  string
	Width         float64
	Dashed, Round bool
	Tip           string
}

type label struct {
	X, Y                 float64
	Text, Anchor, Colour string
}

type point struct{ x, y float64 }

// key is one entry of a legend.
type key struct {
	name string
	stroke
}

// newChart lays out the legend, and below it a plot of the given height.
func newChart(title string, height float64, legend ...key) *chart {
	c := &chart{Title: title, Width: chartWidth}
	x, y := float64(plotLeft), float64(legendTop)
	for _, k := range legend {
		width := 38 + letterWidth*float64(len(k.name))
		if x+width > chartWidth && x > plotLeft {
			x, y = plotLeft, y+legendLine
		}
		if k.Round {
			c.dots(k.stroke, point{x + 14, y - 4})
		} else {
			c.line(k.stroke, point{x, y - 4}, point{x + 18, y - 4})
		}
		c.text(point{x + 24, y}, "start", ink, k.name)
		x += width
	}
	c.top = y + legendLine
	c.bottom = c.top + height
	c.Height = c.bottom + axisRoom
	return c
}

func dot(colour string) stroke { return stroke{Colour: colour, Width: 6, Round: true} }

func (c *chart) line(s stroke, points ...point) { c.draw(s, points, "L%.1f %.1f") }

func (c *chart) dots(s stroke, points ...point) {
	s.Round = true
	c.draw(s, points, "M%.1f %.1fh0")
}

func (c *chart) draw(s stroke, points []point, step string) {
	if len(points) == 0 {
		return
	}
	var path strings.Builder
	fmt.Fprintf(&path, "M%.1f %.1f", points[0].x, points[0].y)
	for _, p := range points {
		fmt.Fprintf(&path, step, p.x, p.y)
	}
	s.Path = path.String()
	c.Strokes = append(c.Strokes, s)
}

func (c *chart) text(at point, anchor, colour, text string) {
	c.Labels = append(c.Labels, label{math.Round(at.x), math.Round(at.y), text, anchor, colour})
}

// xAxis draws an axis under the plot and returns where values lie along it.
func (c *chart) xAxis(s scale, left float64, title string) func(float64) float64 {
	at := func(v float64) float64 { return left + s.share(v)*(plotRight-left) }
	for _, v := range s.ticks(9) {
		c.line(stroke{Colour: grid, Width: 1}, point{at(v), c.top}, point{at(v), c.bottom})
		c.text(point{at(v), c.bottom + 16}, "middle", faint, s.name(v))
	}
	c.text(point{(left + plotRight) / 2, c.bottom + 35}, "middle", faint, title)
	return at
}

// yAxis draws an axis up from bottom and returns where values lie along it.
func (c *chart) yAxis(s scale, bottom float64) func(float64) float64 {
	at := func(v float64) float64 { return bottom - s.share(v)*(bottom-c.top) }
	for _, v := range s.ticks(6) {
		c.line(stroke{Colour: grid, Width: 1}, point{plotLeft, at(v)}, point{plotRight, at(v)})
		c.text(point{plotLeft - 6, at(v) + 4}, "end", faint, s.name(v))
	}
	return at
}

// scale is a range of values.
type scale struct {
	low, high float64
	log       bool
	step      float64 // between ticks; zero chooses one
	unit      string
}

// share returns how far along a value lies. Values outside the range lie at its ends.
func (s scale) share(v float64) float64 {
	v = min(max(v, s.low), s.high)
	if s.log {
		return math.Log(v/s.low) / math.Log(s.high/s.low)
	}
	return (v - s.low) / (s.high - s.low)
}

func (s scale) name(v float64) string {
	return strconv.FormatFloat(math.Round(v*1e6)/1e6, 'f', -1, 64) + s.unit
}

// ticks returns round values, which on a linear scale make at most so many steps.
func (s scale) ticks(steps float64) (ticks []float64) {
	if s.log {
		for v := roundUp(s.low); v <= s.high; v = roundUp(v * 1.5) {
			ticks = append(ticks, v)
		}
		return ticks
	}
	step := s.step
	if step == 0 {
		step = roundUp((s.high - s.low) / steps)
	}
	for i := int(math.Ceil(s.low / step)); float64(i)*step <= s.high+step/1e6; i++ {
		ticks = append(ticks, float64(i)*step)
	}
	return ticks
}

// roundUp returns the least of 1, 2 or 5 times a power of ten that is not below v.
func roundUp(v float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(v)))
	for _, digit := range []float64{1, 2, 5} {
		if digit*power >= v*(1-1e-9) {
			return digit * power
		}
	}
	return 10 * power
}
