package overlay

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// MaxBans bounds the bans that are in force together.
const MaxBans = 4096

// Ban is the application's refusal of all sessions with one key.
type Ban struct {
	Key   ident.Key
	Until env.Time
}

// Ban ends the session with a key and admits no other for some time, in place of any earlier ban. A time of zero lifts it.
// It reports false if there is no room.
func (o *Overlay) Ban(key ident.Key, d time.Duration) bool {
	id, now := key.ID(), o.env.Now()
	delete(o.bans, id)
	if d == 0 {
		return true
	}
	if len(o.bans) == MaxBans {
		maps.DeleteFunc(o.bans, func(_ ident.ID, b Ban) bool { return b.Until <= now })
	}
	if len(o.bans) == MaxBans {
		return false
	}
	o.bans[id] = Ban{key, now + d}
	if s := (host{o}).Session(id); s != nil {
		o.transport.dismiss(contactOf(&s.Peer))
	}
	return true
}

// Bans returns the bans in force, in order of key.
func (o *Overlay) Bans() []Ban {
	bans := slices.SortedFunc(maps.Values(o.bans), func(a, b Ban) int { return a.Key.Compare(b.Key) })
	return slices.DeleteFunc(bans, func(b Ban) bool { return b.Until <= o.env.Now() })
}
