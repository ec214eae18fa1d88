// Command bench compares CometBFT's block times on Larkcast and on its own TCP layer. Each validator is a process
// in a network namespace, behind a modelled link. It needs Linux, and root or `unshare -Ur`.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/lab/fabric"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const port, mtu = 26656, 1500

type options struct {
	Layers     []string      `default:"larkcast,sparse,mesh" enum:"larkcast,sparse,mesh" help:"The layers, which take turns. Sparse and mesh are CometBFT's own."`
	Runs       int           `default:"3" help:"Runs of each layer for each size."`
	Sizes      []int         `default:"1500000,1000" help:"Bytes of transactions in a block."`
	TxSize     int           `help:"Fill blocks through the mempools, with transactions of this size. With 0 the proposer makes up the bytes."`
	Validators int           `default:"8" help:"How many there are."`
	RoundTrip  time.Duration `default:"80ms" help:"Between any two."`
	Mbit       float64       `default:"100" help:"Each link's rate, both ways. Its queues hold 100 ms."`
	Warmup     int64         `default:"16" help:"Heights that are not timed."`
	Heights    int64         `default:"32" help:"Heights that are."`
	Keep       bool          `help:"Keep the nodes' folders and logs."`

	// The best settings found for large blocks, and for small ones: see journal/cometbft.md.
	Sparse tuning `embed:"" prefix:"sparse-" set:"links=1,4" set:"gossip=5ms" set:"rate=4000000"`     //nolint:staticcheck // kong takes repeated tags
	Mesh   tuning `embed:"" prefix:"mesh-" set:"links=1,2,3,4" set:"gossip=2ms" set:"rate=100000000"` //nolint:staticcheck // likewise
}

// tuning is the settings of CometBFT's own layer, and of TCP under it.
type tuning struct {
	Links  []int         `default:"${links}" help:"Each node connects to those at these distances on a ring."`
	Gossip time.Duration `default:"${gossip}" help:"peer_gossip_sleep_duration."`
	Flush  time.Duration `default:"1ms" help:"flush_throttle_timeout."`
	Rate   int64         `default:"${rate}" help:"send_rate and recv_rate."`
	Packet int           `default:"1024" help:"max_packet_msg_payload_size."`
	TCP    string        `default:"bbr" help:"TCP's congestion control."`
	Unsent int           `help:"tcp_notsent_lowat, unless 0."`
}

func main() {
	testnet.RunIfChild()
	var o options
	cli := kong.Parse(&o, kong.Description("Compare CometBFT's block times on Larkcast and on its own layer."))
	if o.Validators < 2 || o.Warmup < 1 || o.Heights < 1 || o.Mbit <= 0 {
		cli.Fatalf("it takes two validators, and a positive --warmup, --heights and --mbit")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	fmt.Println("layer     block bytes  mean ms  median  slowest  MB sent  extra rounds  catch-ups")
	for _, size := range o.Sizes {
		for range o.Runs {
			for _, layer := range o.Layers {
				cli.FatalIfErrorf(o.trial(ctx, layer, size))
			}
		}
	}
}

// trial prints the times between blocks at the first node, and what a node sent for a block.
func (o options) trial(ctx context.Context, layer string, size int) (err error) {
	plan := testnet.Plan{Validators: o.Validators}
	if plan.Dir, err = os.MkdirTemp("", "cometbench"); err != nil {
		return err
	}
	if !o.Keep {
		defer os.RemoveAll(plan.Dir)
	}
	if o.TxSize > 0 {
		plan.MaxBlockBytes = int64(size) + 4096
	}
	for i := range o.Validators {
		plan.Addresses = append(plan.Addresses, fmt.Sprint(fabric.AddressOf(i), ":", port))
	}
	net, err := testnet.Create(plan)
	if err != nil {
		return err
	}
	devices := make([]io.ReadWriteCloser, len(net))
	for i, n := range net {
		kernel := fabric.Kernel{Address: fabric.AddressOf(i), MTU: mtu}
		n.Comet.TxIndex.Indexer, n.Comet.Consensus.TimeoutCommit, n.Comet.Mempool.Recheck = "null", 0, false
		n.Comet.Mempool.Size, n.Comet.Mempool.CacheSize = 100_000, 1_000_000
		if o.TxSize > 0 {
			n.LoadSize, n.LoadBytes = o.TxSize, 2*size
		} else {
			n.Fill = size
		}
		if n.Mbit, n.Native = o.Mbit, layer != "larkcast"; n.Native {
			map[string]tuning{"sparse": o.Sparse, "mesh": o.Mesh}[layer].apply(net, i, &kernel)
		}
		if err := n.Start(func(cmd *exec.Cmd) (err error) {
			devices[i], err = fabric.StartIsolated(cmd, kernel)
			return err
		}); err != nil {
			return errors.Join(err, net.Stop())
		}
	}
	links := fabric.New(&link.Topology{
		Classes: []scenario.Link{{UpMbit: o.Mbit, DownMbit: o.Mbit, QueueMs: 100, MTU: mtu}},
		Regions: []scenario.Region{{RTTMs: []float64{milliseconds(o.RoundTrip)}}}, Places: make([]link.Place, len(net)),
	}, devices)
	links.Start()
	defer links.Close()
	return errors.Join(o.measure(ctx, layer, net, links), net.Stop())
}

func (o options) measure(ctx context.Context, layer string, net testnet.Net, links *fabric.Fabric) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute+time.Duration(o.Warmup+o.Heights)*10*time.Second)
	defer cancel()
	first, err := net[0].Await(ctx, o.Warmup, nil)
	if err != nil {
		return err
	}
	links.Take()
	before := catchUps(net)
	var times []time.Duration
	var size, rounds, sent int64
	last := first
	for range o.Heights {
		c, err := net[0].Await(ctx, last.Height+1, nil)
		if err != nil {
			return err
		}
		times, size, rounds, last = append(times, c.Time.Sub(last.Time)), size+int64(c.Bytes), rounds+int64(c.LastRound), c
	}
	counts, _ := links.Take()
	for _, c := range counts {
		sent += c.Sent.Wire[wire.Live]
	}
	slices.Sort(times)
	fmt.Printf("%-9s %11d %8.0f %7.0f %8.0f %8.2f %13d %10d\n", layer, size/o.Heights,
		milliseconds(last.Time.Sub(first.Time))/float64(o.Heights), milliseconds(times[len(times)/2]), milliseconds(times[len(times)-1]),
		float64(sent)/1e6/float64(o.Heights)/float64(len(net)), rounds, catchUps(net)-before)
	return nil
}

func catchUps(net testnet.Net) (sum uint64) {
	for _, n := range net {
		sum += n.Last().Stats.CatchUps
	}
	return sum
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

func (t tuning) apply(net testnet.Net, node int, k *fabric.Kernel) {
	c := net[node].Comet
	c.P2P.ListenAddress, c.P2P.PexReactor, c.P2P.AddrBookStrict = "tcp://"+net[node].Listen, false, false
	for i, peer := range net[:node] {
		if slices.Contains(t.Links, min(node-i, len(net)-(node-i))) {
			c.P2P.PersistentPeers += fmt.Sprint(peer.ID, "@", peer.Listen, ",")
		}
	}
	c.Consensus.PeerGossipSleepDuration, c.P2P.FlushThrottleTimeout = t.Gossip, t.Flush
	c.P2P.SendRate, c.P2P.RecvRate, c.P2P.MaxPacketMsgPayloadSize = t.Rate, t.Rate, t.Packet
	k.InitialWindow = 100
	k.Sysctls = map[string]string{
		"tcp_congestion_control": t.TCP, "tcp_slow_start_after_idle": "0",
		"tcp_rmem": "4096 4194304 33554432", "tcp_wmem": "4096 4194304 33554432",
	}
	if t.Unsent > 0 {
		k.Sysctls["tcp_notsent_lowat"] = fmt.Sprint(t.Unsent)
	}
}
