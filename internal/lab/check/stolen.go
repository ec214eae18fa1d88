package check

// Band is the samples on those machines whose hosts took about the same share of their processors while the blocks spread.
type Band struct {
	// The share is at least From, and under the From of the next band.
	From     float64 `json:"from"`
	Machines int     `json:"machines"`
	P50      Seconds `json:"p50_s"`
	P95      Seconds `json:"p95_s"`
}

// machineSum is what one machine's processors did while the blocks spread, and its nodes' samples.
type machineSum struct {
	use       Processors
	latencies []Seconds
}

// bands leaves out the machines without readings, and the bands without samples.
func bands(machines map[int]*machineSum) (all []Band) {
	limits := [...]float64{0, 0.1, 0.3, 2}
	for i, from := range limits[:len(limits)-1] {
		band, latencies := Band{From: from}, []Seconds(nil)
		for _, m := range machines {
			if stolen := m.use.shares().Stolen; m.use != (Processors{}) && len(m.latencies) > 0 && from <= stolen && stolen < limits[i+1] {
				band.Machines++
				latencies = append(latencies, m.latencies...)
			}
		}
		if p := percentiles(latencies); p.Samples > 0 {
			band.P50, band.P95 = p.P50, p.P95
			all = append(all, band)
		}
	}
	return all
}
