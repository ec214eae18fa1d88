package session_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
)

func TestOnlyAnAuthenticatedHelloShowsThatStrangersGetIn(t *testing.T) {
	const outerFlags, innerFlags, finish = 5, 5 + 1 + 16 + 32, 3
	for name, c := range map[string]struct {
		punch, unfinished bool
		forgedAt          int
		connected, proven bool
	}{
		"a stranger's dial":             {connected: true, proven: true},
		"a Hello with no Finish":        {unfinished: true},
		"a punch":                       {punch: true, connected: true},
		"a flag outside the transcript": {punch: true, forgedAt: outerFlags, connected: true},
		"a flag that is set on the way": {punch: true, forgedAt: innerFlags},
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := newPair()
			w.drop = func(f flight) bool { return c.unfinished && f.Bytes[0] == finish }
			if c.punch {
				a.Punch(b.addr, func(*session.Session, error) {})
			} else {
				a.dial(b)
			}
			if c.forgedAt != 0 {
				w.flying[0].Bytes[c.forgedAt] = 1
			}
			w.run(time.Second)
			if connected := len(b.sessions) > 0; connected != c.connected || b.proven != c.proven {
				t.Errorf("connected is %v, and proven is %v", connected, b.proven)
			}
		})
	}
}
