package sim

import "time"

// starved reports whether Options.Slowdown is in force.
func (p *process) starved() bool {
	return p.host.world.Slowdown > 0 && p.host.now >= p.host.world.origin
}

// spend charges work to the owner's processor.
func (p *process) spend(work time.Duration) {
	if p.starved() {
		work = time.Duration(float64(work) * p.host.world.Slowdown)
	}
	p.busy += work
}

// shareProcessor ends a starved node's turn. As in a real node with one processor, each lane does one
// job before the owner runs again.
func (p *process) shareProcessor() {
	if !p.starved() {
		return
	}
	for lane, jobs := range p.queued {
		if len(jobs) > 0 {
			p.spend(jobCost(jobs[0].Work, jobs[0].Units))
			p.finish(p.busy, jobs[0])
			p.queued[lane] = jobs[1:]
		}
	}
}
