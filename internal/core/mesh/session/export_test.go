package session

import "github.com/larkcast/larkcast/internal/proto/wire"

const (
	RekeyAfter  = rekeyAfter
	MaxHalfOpen = maxHalfOpen
	WelcomeSize = welcomeSize
	WindowSize  = windowSize
)

func (s *Session) SetCounter(n uint32) { s.current.counter = n }
func (l *Layer) HalfOpen() int         { return len(l.acceptor.byIndex) }

func (l *Layer) SetAbilities(a wire.Abilities) { l.abilities = a }
