package votes

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/peer"
)

const (
	// paroleFor is how long after a want its answer is heard.
	paroleFor = time.Second
	// paroleBar is how long no shunned peer is asked after the one on parole has forged again.
	paroleBar = 2 * time.Second
)

// parole lets a node fetch votes from a shunned peer, which may have been mended and may be its only way
// to a voter. One peer has it at a time, so forgers together spoil one answer's checks in each paroleBar.
type parole struct {
	peer        *peer.Peer
	until       env.Time
	barredUntil env.Time
}

// grant puts a peer on parole if that is allowed.
func (p *parole) grant(to *peer.Peer, now env.Time) bool {
	if now < p.barredUntil || now < p.until && to != p.peer {
		return false
	}
	p.peer, p.until = to, now+paroleFor
	return true
}

func (p *parole) covers(from *peer.Peer, now env.Time) bool { return from == p.peer && now < p.until }

// forged notes a false signature from any peer.
func (p *parole) forged(from *peer.Peer, now env.Time) {
	if from == p.peer {
		*p = parole{barredUntil: now + paroleBar}
	}
}
