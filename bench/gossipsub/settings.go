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
	Topics      int     `toml:"topics"`
	Mesh        int     `toml:"mesh"`
	Slack       int     `toml:"slack"`
	SlowMesh    int     `toml:"slow_mesh"`
	SlowMbit    float64 `toml:"slow_mbit"`
	Dials       int     `toml:"dials"`
	Lazy        int     `toml:"lazy"`
	HeartbeatMs int     `toml:"heartbeat_ms"`
	Flood       bool    `toml:"flood"`
	Pace        float64 `toml:"pace"`
	UnsentKB    int     `toml:"unsent_kb"`
	Window      int     `toml:"window"`
}

// best is what the search in journal/gossipsub.md chose.
var best = settings{
	BBR: true, PieceKB: 32, Topics: 1, Mesh: 10, Slack: 1, SlowMesh: 2, SlowMbit: 200, Dials: 25,
	Lazy: 1, HeartbeatMs: 700, Pace: 0.95, Window: 10,
}

// parseSettings applies changes such as "mesh=6,quic=true" to the best settings.
func parseSettings(changes string) (settings, error) {
	s := best
	if changes == "best" {
		return s, nil
	}
	if err := tomlfile.Decode([]byte(strings.ReplaceAll(changes, ",", "\n")), &s); err != nil {
		return s, err
	}
	switch {
	case s.PieceKB < 0 || s.PieceKB > block.MaxSize>>10:
		return s, fmt.Errorf("piece_kb must be from 1 to %d, or 0 for whole blocks", block.MaxSize>>10)
	case s.Mesh < 2 || s.SlowMesh < -1 || s.SlowMesh == 1:
		return s, errors.New("mesh must be at least 2, and slow_mesh that, or 0 for no mesh, or -1 for the same as mesh")
	case min(s.Topics, s.Dials, s.HeartbeatMs, s.Window) < 1:
		return s, errors.New("topics, dials, heartbeat_ms and window must be at least 1")
	case min(s.Slack, s.Lazy, s.UnsentKB) < 0 || !(s.Pace >= 0 && s.Pace <= 1):
		return s, errors.New("slack, lazy and unsent_kb cannot be negative, and pace is from 0 to 1")
	}
	return s, nil
}

// router returns the parameters of a node that was told its uplink's rate, or zero.
func (s *settings) router(upMbit float64) pubsub.GossipSubParams {
	p := pubsub.DefaultGossipSubParams()
	p.D = s.Mesh
	if s.SlowMesh >= 0 && upMbit > 0 && upMbit < s.SlowMbit {
		p.D = s.SlowMesh
	}
	p.Dlo, p.Dhi = max(2, p.D-s.Slack), p.D+s.Slack
	if p.D == 0 {
		p.Dlo, p.Dhi = 0, 0
	}
	p.Dscore, p.Dout = p.D/2, 0
	p.Dlazy, p.GossipFactor = s.Lazy, 0
	p.HeartbeatInterval = time.Duration(s.HeartbeatMs) * time.Millisecond
	// These count heartbeats, and must cover the same time however short one is.
	beats := func(d time.Duration) int { return max(3, int(d/p.HeartbeatInterval)) }
	p.HistoryLength, p.IDontWantMessageTTL = beats(10*time.Second), beats(10*time.Second)
	// A node that was refused by full meshes must get to try again while the network forms.
	p.PruneBackoff, p.GraftFloodThreshold = 2*time.Second, time.Second
	p.MaxIDontWantLength, p.MaxIDontWantMessages, p.MaxIHaveMessages = roomy, roomy, roomy
	p.IDontWantMessageThreshold = 0
	return p
}

// kernelOf returns a node's set-up. With nil settings it is the system's own, which Larkcast gets.
func kernelOf(p *plan.Plan, node int, s *settings) fabric.Kernel {
	k := fabric.Kernel{Address: fabric.AddressOf(node), MTU: p.Classes[p.Nodes[node].Class].MTU}
	if s == nil {
		return k
	}
	k.InitialWindow, k.PaceMbit = s.Window, s.Pace*p.Nodes[node].UpMbit
	k.Sysctls = map[string]string{
		"tcp_slow_start_after_idle": "0", "tcp_mtu_probing": "1",
		"tcp_rmem": "4096 4194304 33554432", "tcp_wmem": "4096 4194304 33554432",
	}
	if s.BBR {
		k.Sysctls["tcp_congestion_control"] = "bbr"
	}
	if s.UnsentKB > 0 {
		k.Sysctls["tcp_notsent_lowat"] = fmt.Sprint(s.UnsentKB << 10)
	}
	return k
}
