package httpapi

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// drowsyConn is a socket whose reader frees some bytes each second, and which never wakes a writer that waits.
type drowsyConn struct {
	net.Conn
	rate           int
	full, deadline time.Time
}

func (c *drowsyConn) SetWriteDeadline(at time.Time) error {
	c.deadline = at
	return nil
}

func (c *drowsyConn) Write(b []byte) (int, error) {
	room := c.rate * int(time.Since(c.full).Seconds())
	if room >= len(b) {
		return len(b), nil
	}
	c.full = time.Now()
	time.Sleep(time.Until(c.deadline))
	return room, os.ErrDeadlineExceeded
}

func TestOnlyAClientThatReadsNothingIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for rate, want := range map[int]int{0: 0, 100: 64 << 10} {
			began := time.Now()
			c := &conn{Conn: &drowsyConn{rate: rate, full: began, deadline: began.Add(StallLimit)}}
			if n, err := c.Write(make([]byte, 64<<10)); n != want || (err == nil) != (rate > 0) || err != nil && time.Since(began) > 2*StallLimit {
				t.Errorf("at %d bytes a second, %d were written in %v: %v", rate, n, time.Since(began), err)
			}
		}
	})
}
