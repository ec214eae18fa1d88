package striped

import "github.com/larkcast/larkcast/internal/core/mesh/uplink"

// giveWay leaves out of a new hint the members whose downlinks a block's push will fill for a while yet, or whose Done is
// overdue. The hint would delay that block, and its own can bring the same bytes later.
func (s *strategy) giveWay(hint *flight) {
	for _, f := range s.order {
		if f.header.IsHint() {
			continue
		}
		for _, p := range s.neighbours() {
			m := f.member(p)
			age := s.Env.Now() - f.first
			filling, overdue := uplink.Duration(m.limit*f.stripeBytes(), downlink(p)) > age+stall, m.pushed && age > settle
			if m.lacks() && (filling || overdue) {
				s.Env.Count("hints_withheld")
				hint.member(p).done, hint.member(p).declined = true, true
			}
		}
	}
}
