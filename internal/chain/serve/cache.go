package serve

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// Recent bodies and those read for catch-up each have this much room, so that neither evicts the
	// other. Two of the largest fit.
	shelfBytes  = 2 * block.MaxSize
	shelfBodies = 256
	// keepRecent outlasts the time in which a block is pulled as live.
	keepRecent = 12 * time.Second
	keepRead   = 2 * time.Second

	// A body used within inUse is not evicted for a read, or peers would take turns to read theirs anew.
	inUse      = 300 * time.Millisecond
	maxReads   = 64
	maxWaiting = 64 // callers for each read
)

type cached struct {
	ref  block.Ref
	body []byte
	used env.Time
}

// shelf holds bodies, least recently used first.
type shelf struct {
	bodies []cached
	bytes  int
}

func (s *shelf) find(ref block.Ref) int {
	return slices.IndexFunc(s.bodies, func(c cached) bool { return c.ref == ref })
}

func (s *shelf) put(now env.Time, ref block.Ref, body []byte) {
	if i := s.find(ref); i >= 0 {
		s.remove(i)
	}
	for len(s.bodies) > 0 && (s.bytes+len(body) > shelfBytes || len(s.bodies) >= shelfBodies) {
		s.remove(0)
	}
	s.bodies, s.bytes = append(s.bodies, cached{ref, body, now}), s.bytes+len(body)
}

func (s *shelf) remove(i int) {
	s.bytes -= len(s.bodies[i].body)
	s.bodies = slices.Delete(s.bodies, i, i+1)
}

func (s *shelf) usedSince(since env.Time) (bytes int) {
	for _, c := range s.bodies {
		if c.used > since {
			bytes += len(c.body)
		}
	}
	return bytes
}

func (s *shelf) expire(before env.Time) {
	for len(s.bodies) > 0 && s.bodies[0].used < before {
		s.remove(0)
	}
}

// Keep holds on to the body of a live block that has just been saved, or could not be.
func (s *Server) Keep(ref block.Ref, body []byte) {
	s.recent.put(s.Env.Now(), ref, body)
	s.watched = env.AppendLatest(s.watched, maxWatched, watch{ref: ref, since: s.Env.Now()})
}

// Expire frees the bodies that have not been of use lately. Call it about once a second.
func (s *Server) Expire() {
	s.recent.expire(s.Env.Now() - keepRecent)
	s.read.expire(s.Env.Now() - keepRead)
	// A rare block stays watched: it may be one that a partition has kept from the others.
	s.watched = slices.DeleteFunc(s.watched, func(w watch) bool { return s.Env.Now()-w.since > watchFor && len(w.holders) >= commonHolders })
	s.rations.sweep(func(ref block.Ref) bool {
		h, _ := s.find(ref)
		return h != nil
	})
}

func (s *Server) cached(ref block.Ref) []byte {
	if i := s.recent.find(ref); i >= 0 {
		return s.recent.bodies[i].body
	}
	if i := s.read.find(ref); i >= 0 {
		body := s.read.bodies[i].body
		s.read.put(s.Env.Now(), ref, body)
		return body
	}
	return nil
}

// WithBody calls use with a saved block's body: at once if it is cached, else after a read, with
// nil if that failed. It returns false, and never calls use, if too many reads are waiting.
func (s *Server) WithBody(h *block.Header, ref block.Ref, use func(body []byte)) bool {
	if body := s.cached(ref); body != nil {
		use(body)
		return true
	}
	waiting, started := s.reading[ref]
	if len(waiting) >= maxWaiting || !started && (len(s.reading) >= maxReads || s.readingBytes+int(h.Size)+s.read.usedSince(s.Env.Now()-inUse) > shelfBytes) {
		s.Env.Count("drop_read_queue_full")
		return false
	}
	s.reading[ref] = append(waiting, use)
	if started {
		return true
	}
	s.readingBytes += int(h.Size)
	var (
		body []byte
		err  error
	)
	s.Env.Start(env.Job{
		Work: env.Read, Units: int(h.Size),
		Run: func() { body, err = s.Store.Read(h) },
		Done: func() {
			if err != nil {
				s.Env.Count("drop_read_failed")
			} else {
				s.read.put(s.Env.Now(), ref, body)
			}
			waiting := s.reading[ref]
			delete(s.reading, ref)
			s.readingBytes -= int(h.Size)
			for _, use := range waiting {
				use(body)
			}
		},
	})
	return true
}
