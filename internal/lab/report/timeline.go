package report

import (
	"fmt"
	"io"

	"github.com/larkcast/larkcast/internal/lab/check"
)

// writeTimeline writes its tables, with a tab between the cells.
func writeTimeline(w io.Writer, t *check.Timeline) {
	if t == nil {
		return
	}
	fmt.Fprint(w, "\nThe median block\thalf of the nodes\t90%\tthe last\n")
	for _, p := range t.Phases {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", p.Name, secs(p.Half), secs(p.Most), secs(p.Last))
	}
	fmt.Fprint(w, "\nMeans\tfirst 90%\tlast 10%\n")
	a, b := &t.Most, &t.Last
	times := func(name string, most, last check.Seconds) {
		fmt.Fprintf(w, "%s\t%s\t%s\n", name, secs(most), secs(last))
	}
	shares := func(name string, most, last float64) {
		fmt.Fprintf(w, "%s\t%.0f%%\t%.0f%%\n", name, 100*most, 100*last)
	}
	times("publish to saved", a.Latency, b.Latency)
	times("  at the producer", a.Producing, b.Producing)
	times("  until the first word", a.Unheard, b.Unheard)
	times("  receiving", a.Receiving, b.Receiving)
	times("  rebuilding", a.Rebuilding, b.Rebuilding)
	times("  writing", a.Writing, b.Writing)
	times("floor", a.Floor, b.Floor)
	times("waiting for a processor", a.Starved, b.Starved)
	times("own uplink in use", a.Sending, b.Sending)
	fmt.Fprintf(w, "upload\t%.2f\t%.2f\n", a.Upload, b.Upload)
	shares("pulled", a.Pulled, b.Pulled)
	if m, n := a.Machine, b.Machine; m != (check.Processors{}) {
		shares("machine: user code", m.User, n.User)
		shares("  kernel", m.Kernel, n.Kernel)
		shares("  stolen by its host", m.Stolen, n.Stolen)
		shares("  idle for the disk", m.Disk, n.Disk)
		shares("  idle", m.Idle, n.Idle)
	}
	if len(t.ByStolen) > 1 {
		fmt.Fprint(w, "\nStolen by the host\tmachines\tp50\tp95\n")
		for _, band := range t.ByStolen {
			fmt.Fprintf(w, "from %.0f%%\t%d\t%s\t%s\n", 100*band.From, band.Machines, secs(band.P50), secs(band.P95))
		}
	}
}
