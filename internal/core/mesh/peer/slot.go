package peer

// Slot holds a service's state for each peer. The state lives on the peer and ends with its session, so the
// service has nothing to clean up. The zero Slot is ready to use, and must not be copied afterwards.
type Slot[T any] struct {
	_  noCopy
	id byte // gives each Slot an address of its own
}

// slotValue is what one Slot holds for one peer.
type slotValue struct {
	slot  *byte // the Slot's id
	value any   // a *T
}

// Find returns the state for a peer, or nil if it has none.
func (s *Slot[T]) Find(p *Peer) *T {
	for i := range p.slots {
		if p.slots[i].slot == &s.id {
			return p.slots[i].value.(*T)
		}
	}
	return nil
}

// Get returns a copy of the state for a peer, or the zero T if it has none.
func (s *Slot[T]) Get(p *Peer) (value T) {
	if held := s.Find(p); held != nil {
		value = *held
	}
	return value
}

// Of returns the state for a peer, which begins as the zero T.
func (s *Slot[T]) Of(p *Peer) *T {
	value := s.Find(p)
	if value == nil {
		value = new(T)
		p.slots = append(p.slots, slotValue{&s.id, value})
	}
	return value
}

// EmptySlots drops the state that every service has for the peer.
func (p *Peer) EmptySlots() { p.slots = nil }

// noCopy makes go vet report a copy of the struct that holds it.
type noCopy struct{}

func (*noCopy) Lock()   {}
func (*noCopy) Unlock() {}
