package run

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/storage/durable"
)

const (
	// checkpointEvery bounds how much of its record a machine loses in a crash.
	checkpointEvery = 2 * time.Second
	// partEvery is how many checkpoints lie between two records in the folder for results, which
	// stand for a machine that does not come back.
	partEvery = 5
)

// checkpoint is all that a machine needs to go on after a power cut. Each application's cursor is
// stored with its log, so whatever the cut takes from the log is delivered again.
type checkpoint struct {
	At      time.Duration
	Offset  time.Duration
	Metered metered
	Members []memberState
}

type memberState struct {
	Node   *record.Node
	Cursor larkcast.Cursor
	Done   int
}

func (l *Lab) checkpointFile() string { return filepath.Join(l.scratch, "checkpoint.json") }

func (l *Lab) keepCheckpoints(ctx context.Context) error {
	for n := 1; clock.Sleep(ctx, checkpointEvery); n++ {
		if l.Now() < -l.plan.Warmup-checkpointEvery {
			continue
		}
		if err := l.writeCheckpoint(); err != nil {
			return fmt.Errorf("writing a checkpoint: %w", err)
		}
		if n%partEvery == 0 {
			if err := l.writePart(); err != nil {
				return fmt.Errorf("writing the record so far: %w", err)
			}
		}
	}
	return nil
}

func (l *Lab) writeCheckpoint() error {
	var encoded struct {
		checkpoint
		Members []json.RawMessage // each is encoded under its own lock
	}
	for _, m := range l.members {
		m.mu.Lock()
		state, err := json.Marshal(memberState{m.recordSoFar(), m.cursor, m.done})
		m.mu.Unlock()
		if err != nil {
			return err
		}
		encoded.Members = append(encoded.Members, state)
	}
	encoded.checkpoint = checkpoint{At: l.Now(), Offset: l.clock.Offset(), Metered: l.load.read()}
	text, err := json.Marshal(encoded)
	if err != nil {
		return err
	}
	return durable.Replace(l.checkpointFile(), text)
}

// recordSoFar returns the node's record with the counters of its present life, which are otherwise added only when that ends.
// It is called with mu held.
func (m *member) recordSoFar() *record.Node {
	sofar := record.Recorder{Node: m.recorder.Node}
	if m.process != nil {
		sofar.Counters = maps.Clone(sofar.Counters)
		sofar.AddCounters(m.process.counters)
	}
	return &sofar.Node
}

func (l *Lab) readCheckpoint() (*checkpoint, error) {
	text, err := os.ReadFile(l.checkpointFile())
	if err != nil {
		return nil, err
	}
	c := new(checkpoint)
	if err := json.Unmarshal(text, c); err != nil {
		return nil, fmt.Errorf("%s: %w", l.checkpointFile(), err)
	}
	matches := len(c.Members) == len(l.members)
	for i := 0; matches && i < len(l.members); i++ {
		matches = c.Members[i].Node != nil && c.Members[i].Node.Index == l.members[i].index
	}
	if !matches {
		return nil, fmt.Errorf("%s is of other nodes: start the same command as before the crash", l.checkpointFile())
	}
	return c, nil
}

// blankCheckpoint is that of a machine which has seen nothing.
func (l *Lab) blankCheckpoint() *checkpoint {
	c := &checkpoint{At: -plan.Forever}
	for _, m := range l.members {
		c.Members = append(c.Members, memberState{Node: &record.Node{Index: m.index}})
	}
	return c
}

// crash notes that the machine lost power after the checkpoint, and was not seen until a time.
func (c *checkpoint) crash(until time.Duration) {
	// What the nodes did last may not have reached the lab when it wrote the checkpoint.
	from := max(-plan.Forever, c.At-time.Second)
	c.Metered.Unseen = append(c.Metered.Unseen, record.Span{From: from, To: until})
	for _, m := range c.Members {
		r := record.Recorder{Node: *m.Node}
		cut := plan.Action{Node: r.Index, Do: plan.CutPower}
		if len(r.History) > 0 {
			cut.State = r.History[len(r.History)-1].State
		}
		r.Did(c.At, cut)
		*m.Node = r.Node
	}
}

// writePart writes the record that holds if the last checkpoint stays the last.
func (l *Lab) writePart() error {
	c, err := l.readCheckpoint()
	if err != nil {
		return err
	}
	c.crash(plan.Forever)
	part := l.record(c.Metered)
	for _, m := range c.Members {
		part.Nodes = append(part.Nodes, m.Node)
	}
	return part.Write(l.options.Span.Out)
}
