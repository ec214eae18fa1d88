package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/client"
)

// readyPoll is how often --wait asks.
const readyPoll = 10 * time.Millisecond

const (
	// answerPatience is how long a node gets to answer a command. Forcing it to be ready can take 10 s.
	answerPatience = 15 * time.Second
	// lastAnswer is how long it gets for its status after --wait has run out.
	lastAnswer = 2 * time.Second
)

// patiently returns the context of a command that gives up on a node which does not answer, as one that is paused.
func patiently(patience time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(context.Background(), patience, fmt.Errorf("the node gave no answer within %v", patience))
}

type statusCommand struct {
	Folder
	JSON bool          `help:"Print the status as JSON."`
	Wait time.Duration `placeholder:"TIME" help:"First wait this long for the node to start and be ready, and exit 1 if it is not."`
}

func (c *statusCommand) Run() error {
	patience := answerPatience
	if c.Wait > 0 {
		patience = min(c.Wait, math.MaxInt64-lastAnswer) + lastAnswer
	}
	ctx, cancel := patiently(patience)
	defer cancel()
	node := client.Unix(c.Data)
	defer node.Close()
	for deadline := time.Now().Add(c.Wait); time.Now().Before(deadline) && node.Ready(ctx) != nil; {
		time.Sleep(readyPoll)
	}
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(status)
	} else {
		err = printStatus(os.Stdout, &status)
	}
	if err == nil && c.Wait > 0 && !status.Ready {
		return fmt.Errorf("%w after %v", larkcast.ErrNotReady, c.Wait)
	}
	return err
}

func printStatus(to io.Writer, s *larkcast.Status) error {
	w := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	line := func(label, format string, args ...any) { fmt.Fprintf(w, label+"\t"+format+"\n", args...) }

	line("ready", "%s", map[bool]string{true: "yes", false: "no"}[s.Ready])
	for _, note := range s.Notes {
		line("note", "%s", note.Text)
	}
	if c := s.CatchUp; c.BlocksLeft > 0 {
		left := "time left not known yet"
		if c.SecondsLeft != nil {
			left = fmt.Sprintf("about %v left", seconds(*c.SecondsLeft))
		}
		all := c.BlocksDone + c.BlocksLeft
		line("catch-up", "%d of %d blocks (%d%%), %s", c.BlocksDone, all, 100*c.BlocksDone/all, left)
	}
	line("node", "%s (%s)", s.Key, roles(s))
	line("network", "%q on %s, %s, up %v", s.Network, s.Listen, s.Version, seconds(s.UptimeSeconds))
	for _, head := range s.Heads {
		line("head", "%s %s", head.Producer, span(head))
	}
	if s.Unconfirmed > 0 {
		line("pending", "%d of this node's blocks wait for other nodes to save them", s.Unconfirmed)
	}
	if l := s.BlockLatency; l.Count > 0 {
		line("latency", "%.0f ms on average from publish to disk, 95%% %s, over %d blocks", 1000*l.SumSeconds/float64(l.Count), percentile95(l), l.Count)
		line("late", "%s", tally(s.LateBlocks.ByCause, decimal))
	}
	p, t := &s.Peers, &s.Traffic
	line("transport", "%s; %d sessions on TCP", cmp.Or(s.Transport, larkcast.TransportUDP), p.OverTCP) // an earlier release names none
	line("peers", "%d connected, %d neighbours, %d silent; reach: %s", p.Connected, p.Neighbors, p.Silent, p.Reach)
	if p.Address != "" {
		line("address", "%s", p.Address)
	}
	for _, node := range s.Trusted.Nodes {
		line("trusted", "%s %s", node.Key, node.State)
	}
	line("link", "%.1f Mbit/s up, %.1f down", t.UpMbit, t.DownMbit)
	line("sent", "%s", tally(t.SentBytes, humanize.Bytes))
	line("bound", "%s of live uploads were allowed so far", humanize.Bytes(t.LiveBoundBytes))
	line("received", "%s", humanize.Bytes(t.ReceivedBytes))
	line("votes", "%d delivered, %d cast, %.0f a second", s.Votes.Delivered, s.Votes.Cast, s.Votes.PerSecond)
	for _, topic := range s.Topics {
		line("topic", "%s, %d peers, %d posts unsent", topic.Name, topic.Peers, topic.Unsent)
	}
	if pool := s.Pool; pool.Limit > 0 {
		line("pool", "%d transactions, %s of %s, %d dropped", pool.Transactions, humanize.IBytes(uint64(pool.Bytes)), humanize.IBytes(uint64(pool.Limit)), pool.Dropped)
	}
	line("disk", "%s", diskUse(s.Disk))
	line("cpu", "waits up to %.0f ms for a processor", 1000*s.LagSeconds)
	line("drops", "%s", tally(s.Drops, decimal))
	return w.Flush()
}

func diskUse(d larkcast.DiskStatus) string {
	text := fmt.Sprintf("%d blocks, %s", d.Blocks, humanize.Bytes(uint64(d.Bytes)))
	if d.Limit > 0 {
		text += " of " + humanize.Bytes(uint64(d.Limit))
	}
	if d.DamagedBlocks > 0 {
		text += fmt.Sprintf("; %d blocks found damaged since the start", d.DamagedBlocks)
	}
	if d.FailedSaves > 0 {
		text += fmt.Sprintf("; %d saves failed since the start", d.FailedSaves)
	}
	return text
}

// percentile95 names the bucket that holds the 95th percentile.
func percentile95(h larkcast.Histogram) string {
	last := 0.0
	for i, bound := range h.BoundsSeconds {
		if 100*h.Within[i] >= 95*h.Count {
			return fmt.Sprintf("within %v s", bound)
		}
		last = bound
	}
	return fmt.Sprintf("not within %v s", last)
}

func decimal(n uint64) string { return fmt.Sprint(n) }

func seconds(s float64) time.Duration { return time.Duration(s+0.5) * time.Second }

func roles(s *larkcast.Status) string {
	names := "relay"
	if s.Producer {
		names += ", producer"
	}
	if s.Voter {
		names += ", voter"
	}
	return names
}

func span(head larkcast.Head) string {
	text := fmt.Sprintf("blocks %d to %d", head.First, head.Seq)
	if head.Seq < head.First {
		text = fmt.Sprintf("no blocks held, next is %d", head.First)
	}
	if head.Known > head.Seq {
		text += fmt.Sprintf(" (peers have up to %d)", head.Known)
	}
	return text
}

// tally lists the counts that are not zero, by name.
func tally(counts map[string]uint64, format func(uint64) string) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > 0 {
			parts = append(parts, name+" "+format(counts[name]))
		}
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}

type forceReadyCommand struct{ Folder }

func (c *forceReadyCommand) Run() error {
	node := client.Unix(c.Data)
	defer node.Close()
	ctx, cancel := patiently(answerPatience)
	defer cancel()
	return node.ForceReady(ctx)
}
