package session

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// FollowTime is how much later than the first a shred may have arrived that is taken along with it.
// More would hide from the estimator how a slow link spaces datagrams.
const FollowTime = time.Millisecond

// OpenAhead does the arithmetic of Open for those datagrams that it can, and notes what it finds in their places of room.
// It changes nothing in the Layer, so several goroutines may call it at once, while no other method runs.
// Open still decides on each datagram, and comes to the same end.
func (l *Layer) OpenAhead(batch []wire.Datagram, room []wire.Opened) {
	var k *keys
	for i := range batch {
		d, o := &batch[i], &room[i]
		h, isData := l.identity.Header(*d)
		if isData && (k == nil || k.local != h.Index) {
			k = l.keys[h.Index]
		}
		if !isData || k == nil || !k.window.fresh(h.Counter) {
			continue
		}
		if text, authentic := k.cipher.Decrypt(h, d.Bytes); authentic {
			o.Set(k, h, text)
			d.Opened = o
		}
	}
}

// Follow takes the datagrams after the first of a batch, which Open has just accepted, for as long as they only continue its run
// of shreds. It links their shreds to the first one's, and returns how many they are. Open must not be given those.
//
// The first has shown all that Open would find out about them, but that they are authentic and new.
func (l *Layer) Follow(batch []wire.Datagram) (followers int) {
	first := &batch[0]
	last := first.Opened
	if last == nil || last.Shred.Data == nil {
		return 0
	}
	k := last.By.(*keys)
	s := k.session
	if s.Skipped > 0 || s.Overtaken || s.Displaced || wire.Canonical(first.Addr) != k.addr {
		return 0
	}
	for ; followers+1 < len(batch); followers++ {
		d := &batch[followers+1]
		o := d.Opened
		if o == nil || o.By != last.By || uint64(o.Header.Counter) != k.window.next || o.Shred.Data == nil || o.Shred.Block != last.Shred.Block ||
			d.Addr != first.Addr || (first.Waited-d.Waited).Abs() > FollowTime {
			break
		}
		k.window.mark(o.Header.Counter)
		last.Shred.Next, last = &o.Shred, o
	}
	s.Counter = last.Header.Counter
	s.SetLag(time.Duration(last.Header.Lag) * lagUnit)
	return followers
}
