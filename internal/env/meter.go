package env

import (
	"math"
	"time"
)

// Meter is a rate that forgets exponentially, by 1/e in its memory. Its user gives the same memory to every call.
type Meter struct {
	rate float64
	at   Time
}

// Rate returns how much has lately been added in a second.
func (m Meter) Rate(now Time, memory time.Duration) float64 {
	if now == m.at {
		return m.rate
	}
	return m.rate * math.Exp(-float64(now-m.at)/float64(memory))
}

// Add counts an amount that comes now.
func (m *Meter) Add(now Time, amount float64, memory time.Duration) {
	m.rate, m.at = m.Rate(now, memory)+amount/memory.Seconds(), now
}
