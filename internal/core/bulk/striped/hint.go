package striped

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// giveWay leaves out of a new hint the members whose downlinks are needed for blocks: a push will fill them for a while
// yet, or they have said that they are behind. The hint's own block can bring the same bytes later.
// Private peers are left out while catch-up waits for the uplink, which a steady flow of hints would never leave to it.
func (s *strategy) giveWay(hint *flight) {
	withhold := func(m *member) {
		s.Env.Count("hints_withheld")
		m.done, m.declined = true, true
	}
	for _, p := range s.Table.Private() {
		if m := hint.member(p); m.bare || s.Uplink.Backlog(wire.CatchUp) > 0 {
			withhold(m)
		}
	}
	for _, p := range s.neighbours() {
		fills := func(f *flight) bool {
			if f.header.IsHint() {
				return false
			}
			m := f.member(p)
			return m.lacks() && f.first+uplink.Duration(m.limit*f.stripeBytes(), downlink(p)) > s.Env.Now()+stall
		}
		if m := hint.member(p); m.bare || slices.ContainsFunc(s.order, fills) {
			withhold(m)
		}
	}
}
