package sim

import "time"

// worker runs hosts, and holds what they send until the receivers' shards have collected it.
type worker struct {
	engine  *engine
	filling outbox   // in this window
	emptied outbox   // in this window, by the receivers
	bundles []bundle // of filling, by the receiver's shard
	posted  []int    // the shards whose bundles are not empty
}

// outbox is all that one worker sends in one window. It is one array, not one for each shard, so that
// it is written in order and its size follows the worker's load.
type outbox struct {
	letters  []letter
	previous []int32 // for each letter, the one before it in its bundle
}

// letter is a packet on its way to a host in some shard.
type letter struct {
	slot   int32
	packet entry[packet]
}

// bundle is the letters in one outbox for one shard.
type bundle struct {
	from        *worker
	last, count int32
	earliest    time.Duration
}

// post sends a packet to a host. It must arrive at least that host's lookahead after the sender's clock.
func (w *worker) post(to int, p entry[packet]) {
	index, slot := w.engine.place(to)
	b, o := &w.bundles[index], &w.filling
	if b.count == 0 {
		w.posted, b.from, b.earliest = append(w.posted, index), w, p.at
	}
	o.letters, o.previous = append(o.letters, letter{int32(slot), p}), append(o.previous, b.last)
	b.last, b.count, b.earliest = int32(len(o.letters)-1), b.count+1, min(b.earliest, p.at)
}

// handOver gives the shards their bundles, between windows. They collect them in the next.
func (w *worker) handOver() {
	if len(w.posted) == 0 {
		return
	}
	for _, index := range w.posted {
		s, b := &w.engine.shards[index], &w.bundles[index]
		s.mail, s.next = append(s.mail, *b), min(s.next, b.earliest)
		b.count = 0
	}
	w.posted = w.posted[:0]
	w.filling, w.emptied = outbox{w.emptied.letters[:0], w.emptied.previous[:0]}, w.filling
}

func (s *shard) collect() {
	for _, b := range s.mail {
		o, i := &b.from.emptied, b.last
		for range b.count {
			l := &o.letters[i]
			s.hosts[l.slot].inFlight.push(l.packet)
			s.due[l.slot], i = min(s.due[l.slot], l.packet.at), o.previous[i]
		}
	}
	s.mail = s.mail[:0]
}
