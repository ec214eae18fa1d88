package check

import (
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// sumCosts gathers the figures that no promise bounds.
func (c *checker) sumCosts() {
	r := c.result
	r.Drops, r.Counters = map[string]int64{}, map[string]uint64{}
	var cpu, uptime time.Duration
	var sends, datagrams int64
	var megabytes []float64
	var nodeBlocks, connected, peers, memory float64
	for _, n := range c.nodes {
		for cause := link.Passed + 1; cause < link.Drops; cause++ {
			r.Drops[cause.String()] += n.Traffic.Drops[cause]
		}
		for name, count := range n.Counters {
			r.Counters[string(name)] += count
		}
		sends += n.Traffic.Sends
		datagrams += n.Traffic.Packets
		for _, up := range n.running.and(spans{{0, c.plan.End}}) {
			uptime += up.length()
		}
		blocks, _ := c.load(n)
		cpu, nodeBlocks = cpu+n.Cost.CPU, nodeBlocks+float64(blocks)
		if mb := float64(n.Cost.Memory) / 1e6; mb > 0 {
			megabytes, memory = append(megabytes, mb), memory+mb
		}
		if n.running.open() {
			connected, peers, r.Cost.PeersMax = connected+1, peers+float64(n.Cost.Peers), max(r.Cost.PeersMax, n.Cost.Peers)
		}
	}
	r.Cost.CPUMsPerNodeBlock = ratio(cpu.Seconds()*1000, nodeBlocks)
	r.Cost.SendsPerNodeSecond = ratio(float64(sends), uptime.Seconds())
	r.Cost.SendsByType = map[string]float64{}
	for name, count := range r.Counters {
		kind, isSend := strings.CutPrefix(name, "sends_")
		if isSend {
			r.Cost.SendsByType[kind] = ratio(float64(count), uptime.Seconds())
		}
	}
	r.Cost.SendsPerNodeBlock = ratio(float64(sends), nodeBlocks)
	r.Cost.DatagramsPerNodeBlock = ratio(float64(datagrams), nodeBlocks)
	r.Cost.PeersMean, r.Cost.MemoryMBMean = ratio(peers, connected), ratio(memory, float64(len(megabytes)))
	if slices.Sort(megabytes); len(megabytes) > 0 && r.Mode == record.Real {
		r.Cost.RSSMBP95 = rank(megabytes, 95)
	}
}
