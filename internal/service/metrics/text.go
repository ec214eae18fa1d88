package metrics

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// contentType is that of Prometheus's text format. The Prometheus client does not write it here, since importing
// that puts /debug/vars, with the command line, on the default mux of every program that embeds a node.
const contentType = "text/plain; version=0.0.4; charset=utf-8"

// page holds the metrics of one scrape, by name.
type page map[string]*family

type family struct {
	kind, help string
	series     []string // the lines of each
}

var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// sample returns a line of the text format. labels are a name, then its value, and so on.
func sample(name string, value float64, labels ...string) string {
	var pairs []string
	for pair := range slices.Chunk(labels, 2) {
		pairs = append(pairs, pair[0]+`="`+labelEscaper.Replace(strings.ToValidUTF8(pair[1], "\uFFFD"))+`"`)
	}
	if slices.Sort(pairs); len(pairs) > 0 {
		name += "{" + strings.Join(pairs, ",") + "}"
	}
	return name + " " + number(value) + "\n"
}

func number(value float64) string { return strconv.FormatFloat(value, 'g', -1, 64) }

// add takes the lines of one series. help is one line, with no backslash.
func (p page) add(name, kind, help string, lines ...string) {
	if p[name] == nil {
		p[name] = &family{kind: kind, help: help}
	}
	p[name].series = append(p[name].series, strings.Join(lines, ""))
}

func (p page) gauge(name, help string, value float64, labels ...string) {
	p.add(name, "gauge", help, sample(name, value, labels...))
}

func (p page) counter(name, help string, value float64, labels ...string) {
	p.add(name, "counter", help, sample(name, value, labels...))
}

func (p page) text() (text []byte) {
	for _, name := range slices.Sorted(maps.Keys(p)) {
		f := p[name]
		slices.Sort(f.series)
		text = fmt.Appendf(text, "# HELP %s %s\n# TYPE %s %s\n%s", name, f.help, name, f.kind, strings.Join(f.series, ""))
	}
	return text
}
