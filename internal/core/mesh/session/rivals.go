package session

import "net/netip"

// Nodes that run with one key take each other's sessions, and chance can leave one with none for longer than a vote lives.
// So the keys of a displaced run live on, as a rival of the open session, and the host may still answer it.
//
// Invariant: a rival's run and address are those of no other session with its key, and it ends with the last open one.

// maxRivals bounds the memory that one key takes.
const maxRivals = 7

// displace closes a session for one with a run at an address, and returns that one's rivals.
func (l *Layer) displace(s *Session, run uint64, addr netip.AddrPort) (rivals []*Session) {
	all := s.rivals
	if r := l.retain(s); r != nil {
		r.Key, r.ID, r.Addr, r.Abilities, r.RTT, r.Sealed = s.Key, s.ID, s.Addr, s.Abilities, s.RTT, s.Sealed
		r.TCP = s.TCP
		r.run, r.Displaced, r.current, s.current = s.run, true, s.current, nil
		r.current.session, all = r, append(all, r)
	}
	s.rivals = nil
	for _, r := range all {
		if r.run == run || r.Addr == addr {
			l.Close(r)
		} else if rivals = append(rivals, r); len(rivals) > maxRivals {
			l.Close(rivals[0])
			rivals = rivals[1:]
		}
	}
	l.Close(s)
	return rivals
}

func (l *Layer) closeAll(sessions []*Session) {
	for _, s := range sessions {
		l.Close(s)
	}
}
