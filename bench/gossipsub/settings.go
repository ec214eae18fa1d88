package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"

	"github.com/larkcast/larkcast/internal/lab/fabric"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/tomlfile"
)

// settings is how gossipsub and the kernel under it are tuned. README.md explains each key.
type settings struct {
	QUIC        bool    `toml:"quic"`
	BBR         bool    `toml:"bbr"`
	PieceKB     int     `toml:"piece_kb"`
	Parity      float64 `toml:"parity"`
	Batch       int     `toml:"batch"`
	Topics      int     `toml:"topics"`
	Mesh        int     `toml:"mesh"`
	Slack       int     `toml:"slack"`
	SlowMesh    int     `toml:"slow_mesh"`
	SlowMbit    float64 `toml:"slow_mbit"`
	Room        int     `toml:"room"`
	Dials       int     `toml:"dials"`
	Servers     int     `toml:"servers"`
	Near        bool    `toml:"near"`
	Quiet       bool    `toml:"quiet"`
	Lazy        int     `toml:"lazy"`
	HeartbeatMs int     `toml:"heartbeat_ms"`
	Flood       bool    `toml:"flood"`
	Pace        float64 `toml:"pace"`
	Flow        float64 `toml:"flow"`
	UnsentKB    int     `toml:"unsent_kb"`
	Window      int     `toml:"window"`
	GOGC        int     `toml:"gogc"`
}

// presets is what the searches in journal/gossipsub.md chose.
var presets = map[string]settings{
	// Coded pieces over many small meshes, which only gigabit servers relay. For blocks of a megabyte or so.
	"best": {
		BBR: true, PieceKB: 16, Parity: 0.5, Topics: 64, Mesh: 3, Slack: 1, SlowMesh: 1, SlowMbit: 500, Room: 30, Dials: 25,
		Servers: 5, Near: true, Quiet: true, HeartbeatMs: 700, Pace: 0.95, Flow: 0.3, Window: 1000, GOGC: 800,
	},
	// One copy for each node, from the nearest server of 10 Gbit/s. For blocks that fill a third of a gigabit link.
	// Meshes of 1 hold together only among two or three servers.
	"wide": {
		BBR: true, PieceKB: 256, Batch: 8, Topics: 64, Mesh: 1, SlowMesh: 1, SlowMbit: 2000, Room: 30, Dials: 25,
		Servers: 1, Near: true, Quiet: true, HeartbeatMs: 400, Pace: 0.95, Flow: 0.95, Window: 10000, GOGC: 200,
	},
	// The best with one topic, random peers and no coding.
	"plain": {
		BBR: true, PieceKB: 32, Topics: 1, Mesh: 10, Slack: 1, SlowMesh: 2, SlowMbit: 200, Dials: 25,
		Lazy: 1, HeartbeatMs: 700, Pace: 0.95, Window: 10, GOGC: 800,
	},
}

// parseSettings reads text such as "plain,mesh=6,quic=true". With no preset's name it changes the best one.
func parseSettings(text string) (settings, error) {
	name, changes, _ := strings.Cut(text, ",")
	s, named := presets[name]
	if !named {
		s, changes = presets["best"], text
	}
	if err := tomlfile.Decode([]byte(strings.ReplaceAll(changes, ",", "\n")), &s); err != nil {
		return s, err
	}
	switch {
	case s.PieceKB < 0 || s.PieceKB > block.MaxSize>>10:
		return s, fmt.Errorf("piece_kb must be from 1 to %d, or 0 for whole blocks", block.MaxSize>>10)
	case s.Mesh < 1 || s.SlowMesh < -1:
		return s, errors.New("mesh must be at least 1, and slow_mesh that, or 0 for no mesh, or -1 for the same as mesh")
	case min(s.Topics, s.Dials, s.HeartbeatMs, s.Window, s.GOGC) < 1:
		return s, errors.New("topics, dials, heartbeat_ms, window and gogc must be at least 1")
	case min(s.Batch, s.Slack, s.Room, s.Servers, s.Lazy, s.UnsentKB) < 0 || !(min(s.Pace, s.Flow, s.Parity) >= 0 && max(s.Pace, s.Flow, s.Parity) <= 1):
		return s, errors.New("batch, slack, room, servers, lazy and unsent_kb cannot be negative, and pace, flow and parity are from 0 to 1")
	}
	return s, nil
}

// slow reports whether a node was told of a slow uplink, or of none. The others are servers.
func (s *settings) slow(upMbit float64) bool {
	return upMbit < s.SlowMbit
}

// router returns the parameters of a node that was told its uplink's rate, or zero.
func (s *settings) router(upMbit float64) pubsub.GossipSubParams {
	p := pubsub.DefaultGossipSubParams()
	p.D = s.Mesh
	if s.SlowMesh >= 0 && s.slow(upMbit) {
		p.D = s.SlowMesh
	}
	p.Dlo, p.Dhi = max(2, p.D-s.Slack), p.D+s.Slack
	p.Dscore, p.Dout = p.D/2, 0
	if p.D < 2 {
		p.Dlo, p.Dhi, p.Dout = p.D, p.D, -p.D // the library wants Dout under D/2, unless all are zero
	}
	if !s.slow(upMbit) {
		p.Dhi += s.Room
	}
	p.Dlazy, p.GossipFactor = s.Lazy, 0
	p.HeartbeatInterval = time.Duration(s.HeartbeatMs) * time.Millisecond
	if s.Servers > 0 { // a small mesh of the peers that answer first would split the network by region
		p.HeartbeatInitialDelay = 3 * p.HeartbeatInterval
	}
	// These count heartbeats, and must cover the same time however short one is.
	beats := func(d time.Duration) int { return max(3, int(d/p.HeartbeatInterval)) }
	p.HistoryLength, p.IDontWantMessageTTL = beats(10*time.Second), beats(10*time.Second)
	if s.Lazy == 0 { // nobody asks for an old message, so keeping it would only cost memory
		p.HistoryLength, p.HistoryGossip = 1, 1
	}
	// A node that was refused by full meshes must get to try again while the network forms.
	p.PruneBackoff, p.GraftFloodThreshold = 2*time.Second, time.Second
	p.MaxIDontWantLength, p.MaxIDontWantMessages, p.MaxIHaveMessages = roomy, roomy, roomy
	p.IDontWantMessageThreshold = 0
	return p
}

// kernelOf returns a node's set-up. With nil settings it is the system's own, which Larkcast gets.
func kernelOf(p *plan.Plan, node int, s *settings) fabric.Kernel {
	link := p.Classes[p.Nodes[node].Class]
	k := fabric.Kernel{Address: fabric.AddressOf(node), MTU: link.MTU}
	if s == nil {
		return k
	}
	k.InitialWindow, k.PaceMbit = s.Window, s.Pace*link.UpMbit
	k.Sysctls = map[string]string{
		"tcp_slow_start_after_idle": "0", "tcp_mtu_probing": "1",
		"tcp_rmem": "4096 67108864 134217728", "tcp_wmem": "4096 67108864 134217728",
	}
	if s.BBR {
		k.Sysctls["tcp_congestion_control"] = "bbr"
	}
	if s.UnsentKB > 0 {
		k.Sysctls["tcp_notsent_lowat"] = fmt.Sprint(s.UnsentKB << 10)
	}
	return k
}
