package streams

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/core/tunnel"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
)

func peerIn(origin overlay.Origin) *remote { return &remote{Path: &tunnel.Path{Origin: origin}} }

func TestAnOriginsFloodOfHandshakesLeavesRoomForOthers(t *testing.T) {
	var l limits
	begun := 0
	for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
		l.beginHandshake(1, now) // which never end
		if end, ok := l.beginHandshake(2, now); ok {
			begun++
			end()
			end()
		}
	}
	if l.all.handshakes != originHandshakes || begun > originBurst+10*originRate {
		t.Errorf("%d handshakes are under way, and %d more were made", l.all.handshakes, begun)
	}
	if _, ok := l.beginHandshake(3, 10*time.Second); !ok {
		t.Error("another origin was refused")
	}
	for origin := range overlay.Origin(1000) {
		l.beginHandshake(origin+4, 11*time.Second)
	}
	l.accountOf(1, time.Minute)
	if l.all.handshakes != maxHandshakes || len(l.accounts) > maxHandshakes {
		t.Errorf("%d handshakes are under way, and %d origins are remembered", l.all.handshakes, len(l.accounts))
	}
}

func TestConnectionsGiveWayToOriginsThatHaveFewer(t *testing.T) {
	var l limits
	open := func(r *remote) *connection { return l.place(&connection{remote: r, streams: 1}) }
	one := peerIn(1)
	for range 100 {
		open(one)
	}
	if len(l.accepted) != peerAccepted {
		t.Fatalf("one peer has %d connections", len(l.accepted))
	}
	for range 100 {
		open(peerIn(1))
	}
	if len(l.accepted) != originAccepted {
		t.Fatalf("one origin has %d connections", len(l.accepted))
	}
	honest := &connection{remote: peerIn(100), streams: 1}
	l.place(honest)
	for i := range overlay.Origin(2000) {
		if open(peerIn(i%20)) == honest {
			t.Fatal("a flood displaced an origin's only connection")
		}
	}
	if surplus := open(peerIn(101)); len(l.accepted) != maxAccepted || surplus.remote.Origin == 101 {
		t.Errorf("of %d connections, a newcomer's was closed", len(l.accepted))
	}
	if honest.streams = 0; open(peerIn(102)) != honest {
		t.Error("a connection with streams was closed before one without")
	}
}

// flood has so many origins begin handshakes without pause, and reports whether another can then begin one.
func flood(origins overlay.Origin, ending bool) bool {
	var l limits
	const long = 10 * time.Second
	for now := time.Duration(0); now <= long; now += 10 * time.Millisecond {
		for origin := range origins {
			for range originHandshakes {
				if end, ok := l.beginHandshake(origin, now); ok && ending {
					end()
				}
			}
		}
	}
	_, ok := l.beginHandshake(origins, long)
	return ok
}

func TestDozensOfOriginsLeaveAHandshakeForAnother(t *testing.T) {
	if !flood(48, false) || !flood(48, true) {
		t.Error("another origin was refused")
	}
}

func TestHundredsOfOriginsLeaveAHandshakeForAnother(t *testing.T) {
	knownbug.Expect(t, "another origin was refused")
	if !flood(256, false) || !flood(256, true) {
		t.Error("another origin was refused")
	}
}

func TestHundredsOfOriginsLeaveSomeOfTheRateOfHandshakes(t *testing.T) {
	for _, origins := range []overlay.Origin{64, 256, 1000} {
		var l limits
		const step, long = 10 * time.Millisecond, 2 * time.Minute
		try := func(origin overlay.Origin, now time.Duration) bool {
			end, ok := l.beginHandshake(origin, now)
			if ok {
				end()
			}
			return ok
		}
		refused := 0
		for now := time.Duration(0); now < long; now += step {
			for origin := range min(origins, overlay.Origin(now/step)) { // which join one by one, so that they are not in step
				try(origin, now)
			}
			if now > long/2 && now%(31*step) == 0 && !try(overlay.Origin(now), now) {
				refused++
			}
		}
		if refused > 0 {
			t.Errorf("beside %d origins, %d newcomers were refused", origins, refused)
		}
	}
}
