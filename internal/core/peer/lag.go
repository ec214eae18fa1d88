package peer

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/env"
)

// SetLag records the lag that the peer has told.
func (p *Peer) SetLag(lag time.Duration) { p.lag = min(lag, env.MaxLag) }

// Lag is how long the peer says that it waits for a processor.
func (p *Peer) Lag() time.Duration { return p.lag }
