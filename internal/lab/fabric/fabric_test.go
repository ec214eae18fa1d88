package fabric

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// tray is a device in memory.
type tray struct{ sent, got [][]byte }

func (d *tray) Read(p []byte) (int, error) {
	if len(d.sent) == 0 {
		return 0, io.EOF
	}
	n := copy(p, d.sent[0])
	d.sent = d.sent[1:]
	return n, nil
}

func (d *tray) Write(p []byte) (int, error) {
	d.got = append(d.got, bytes.Clone(p))
	return len(p), nil
}

func (*tray) Close() error { return nil }

func packetFor(node int, mark byte) []byte {
	p := bytes.Repeat([]byte{mark}, maxPacket)
	p[0] = 0x45
	copy(p[16:], AddressOf(node).AsSlice())
	return p
}

func TestABurstMeetsTheDelayTheRatesAndTheQueue(t *testing.T) {
	// A packet takes 1 ms up, 20 ms across and 1 ms down, and the uplink's queue holds 50.
	from, to := new(tray), new(tray)
	f := New(&link.Topology{
		Classes: []scenario.Link{{UpMbit: 12, DownMbit: 12, AccessMs: 5, QueueMs: 50.5, MTU: maxPacket}},
		Regions: []scenario.Region{{RTTMs: []float64{20}}}, Places: make([]link.Place, 2),
	}, []io.ReadWriteCloser{from, to})
	var now time.Duration
	f.now = func() time.Duration { return now }
	from.sent = [][]byte{{0x45}, packetFor(2, 0), append([]byte{0x60}, packetFor(1, 0)[1:]...)} // for nobody
	for mark := range byte(60) {
		from.sent = append(from.sent, packetFor(1, mark))
	}
	f.serve(0)
	for _, step := range []struct{ ms, packets int }{{21, 0}, {22, 1}, {41, 20}, {500, 50}} {
		now = time.Duration(step.ms)*time.Millisecond + time.Microsecond
		if f.serve(1); len(to.got) != step.packets {
			t.Fatalf("%d packets had come after %d ms, want %d", len(to.got), step.ms, step.packets)
		}
	}
	for i, p := range to.got {
		if !bytes.Equal(p, packetFor(1, byte(i))) {
			t.Errorf("packet %d was changed or overtaken", i)
		}
	}
	counts, load := f.Take()
	if c := counts[0]; c.Sent.Wire[wire.Live] != 60*maxPacket || c.Drops[link.DropUpQueue] != 10 {
		t.Errorf("the link counted %+v, want 60 whole packets of which 10 were dropped", c)
	}
	if worst := load.Lateness.Rank(50); worst < 450*time.Millisecond {
		t.Errorf("the last turn came 458 ms late, and the fabric says %v", worst)
	}
}

// talker is a device that sends until it is handed a packet, or has sent its last.
type talker struct {
	tray
	left int
	tick func()
}

func (d *talker) Read(p []byte) (int, error) {
	if len(d.got) > 0 || d.left == 0 {
		return 0, io.EOF
	}
	d.left--
	d.tick()
	return copy(p, packetFor(0, 0)), nil
}

func TestANodeThatNeverStopsSendingIsHandedItsPackets(t *testing.T) {
	var now time.Duration
	quiet, busy := &tray{sent: [][]byte{packetFor(1, 0)}}, &talker{left: 10 * turn, tick: func() { now += time.Millisecond }}
	f := New(&link.Topology{
		Classes: []scenario.Link{{UpMbit: 12, DownMbit: 12, QueueMs: 50, MTU: maxPacket}},
		Regions: []scenario.Region{{RTTMs: []float64{20}}}, Places: make([]link.Place, 2),
	}, []io.ReadWriteCloser{quiet, busy})
	f.now = func() time.Duration { return now }
	f.serve(0)
	if f.serve(1); len(busy.got) != 1 || busy.left == 0 {
		t.Errorf("it was handed %d packets with %d left to send, want its one in the midst of them", len(busy.got), busy.left)
	}
}
