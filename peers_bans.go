package larkcast

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/host/datadir"
)

const (
	// MaxBans is how many peers can be banned at once.
	MaxBans = overlay.MaxBans
	// MaxBanTime is the longest ban.
	MaxBanTime = 30 * 24 * time.Hour
)

// Ban is a peer with which the node has no session for now.
type Ban struct {
	Key         Key     `json:"key"`
	SecondsLeft float64 `json:"seconds_left"`
}

// Ban ends the node's session with a peer, and refuses new ones for d. It replaces an earlier ban of that key, and
// a d of 0 lifts it. Blocks and votes that the key signs still arrive through other peers.
//
// When it returns the ban is on disk, and outlives a restart. If the disk fails, the error is [ErrUnknownOutcome]:
// the change is in force all the same, but a restart may undo it.
func (n *Node) Ban(peer Key, d time.Duration) error {
	switch {
	case d < 0 || d > MaxBanTime:
		return errorOf(ErrInvalid, "a ban for %v: give a time of up to %v, or 0 to lift it", d, MaxBanTime)
	case peer == n.key:
		return errorOf(ErrInvalid, "%s is this node's own key: name a peer", peer)
	}
	var fits bool
	if err := n.driver.Do(func() { fits = n.core.Overlay.Ban(peer, d) }); err != nil {
		return err
	}
	if !fits {
		return errorOf(ErrBusy, "%d peers are banned already: lift a ban, or wait for one to end", MaxBans)
	}
	n.config.Logger.Info("the application set a ban", "peer", peer, "for", d)
	return n.saveBans()
}

// saveBans writes the bans in force. Their ends are worked out anew each time, so that the file follows a clock that has been set.
func (n *Node) saveBans() error {
	n.banning.Lock()
	defer n.banning.Unlock()
	inForce, err := n.Bans()
	if err != nil || n.life.Err() != nil {
		return ErrClosed
	}
	ends, now := map[Key]time.Time{}, time.Now()
	for _, b := range inForce {
		ends[b.Key] = now.Add(time.Duration(b.SecondsLeft * float64(time.Second)))
	}
	if err := datadir.SaveBans(n.config.DataDir, ends); err != nil {
		return errorOf(ErrUnknownOutcome, "the change is in force, but a restart may undo it: repeat it once the disk works: %v", err)
	}
	return nil
}

// restoreBans puts the bans of earlier runs in force, before the node has any session.
func (n *Node) restoreBans() {
	for key, end := range n.folder.bans {
		if left := time.Until(end); left > 0 {
			n.core.Overlay.Ban(key, min(left, MaxBanTime))
		}
	}
}

// Bans lists the bans in force, in order of key.
func (n *Node) Bans() ([]Ban, error) {
	bans := []Ban{}
	err := n.driver.Do(func() {
		for _, b := range n.core.Overlay.Bans() {
			bans = append(bans, Ban{b.Key, (b.Until - n.driver.Env.Now()).Seconds()})
		}
	})
	return bans, err
}
