package tcpmodel

import (
	"net/netip"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Data may wait for a connection, where the scheduler can neither reorder nor withdraw it, for backlogTime. That is reckoned at the
// connection's best pace of this paceMemory and the last, since nobody can foresee a stall.
const backlogTime, paceMemory = 200 * time.Millisecond, time.Second

// intake follows the bytes that the kernel takes from the Table.
type intake struct {
	takes  []take // within backlogTime
	bytes  int    // of those
	period int    // the number of the paceMemory
	// most is the highest that bytes has been in the period, and mostBefore that of the one before.
	most, mostBefore int
}

type take struct {
	at    time.Duration
	bytes int
}

func (in *intake) add(now time.Duration, bytes int) {
	for ; len(in.takes) > 0 && now-in.takes[0].at > backlogTime; in.takes = in.takes[1:] {
		in.bytes -= in.takes[0].bytes
	}
	in.advance(now)
	in.bytes, in.takes = in.bytes+bytes, append(in.takes, take{now, bytes})
	in.most = max(in.most, in.bytes)
}

func (in *intake) advance(now time.Duration) {
	switch period := int(now / paceMemory); period {
	case in.period:
	case in.period + 1:
		in.period, in.most, in.mostBefore = period, 0, in.most
	default:
		in.period, in.most, in.mostBefore = period, 0, 0
	}
}

// Excess returns how many more bytes wait in a class's lane, for the connection with an address, than that takes in backlogTime.
func (s *Stack) Excess(addr netip.AddrPort, class wire.Class) int {
	c := s.attached[addr]
	if c == nil {
		return 0
	}
	c.intake.advance(s.config.Now())
	return c.entry.Queued(class) - max(c.intake.most, c.intake.mostBefore)
}
