package bandwidth

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// recount is how often the contacts' transports are counted, while anything goes by TCP.
const recount = time.Second / 4

// carriers is the result of the latest count.
type carriers struct {
	byTCP bool
	until env.Time
}

// measuredByTCP reports whether the link's rates come from its connections, because trains cannot find them: no contact has UDP, or
// no more do than the node has had to call by TCP. Callers do not outvote a contact with UDP, since their own links may be the slow ones.
func (e *Estimator) measuredByTCP() bool {
	now := e.env.Now()
	if e.table == nil || now < e.carriers.until {
		return e.carriers.byTCP
	}
	var udp, called int
	for _, p := range e.table.Within(ident.Subtree{}) {
		switch {
		case p.CalledByTCP():
			called++
		case !p.TCP && !p.Unanswering(now):
			udp++
		}
	}
	e.carriers = carriers{byTCP: udp <= called, until: now + recount}
	return e.carriers.byTCP
}
