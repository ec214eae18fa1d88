package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// app is an application that commits each event together with its cursor, or with its positions.
type app struct {
	c      *cluster
	log    *appLog
	cursor string
	// byPositions makes it move from its cursor to positions, on the first node that has them.
	byPositions bool
	positions   map[string]position // nil until then
	// got has the blocks that it was handed, and named those of conflicts. The recorder guards both.
	got, named map[blockID]bool
}

func (c *cluster) newApp(name string, home int) *app {
	a := &app{c: c, log: &appLog{Name: name, Home: home}, got: map[blockID]bool{}, named: map[blockID]bool{}}
	c.edit(func(r *record) { r.Apps = append(r.Apps, a.log) })
	return a
}

// commit records an event, and reports whether the stream can go on. The body is that of a block.
func (a *app) commit(n *node, m message, body func(blockID) answer) bool {
	if m.Event == "open" {
		return true
	}
	if m.Event == "start" {
		if a.cursor = m.Cursor; a.byPositions && !n.ancient() {
			a.positions = map[string]position{}
			for _, p := range m.Positions {
				a.positions[p.Producer] = p
			}
		}
		return true
	}
	e := event{blockID: blockID{a.c.byKey[m.Producer], max(m.Seq, m.First), m.Hash}, Kind: m.Event, Node: n.index, At: a.c.now(), ID: m.ID, Hashes: m.Hashes, Possible: m.Possible}
	e.ByPosition, e.Released = a.positions != nil, n.released()
	if carriesBlock(m.Event) {
		switch got := body(e.blockID); got.status {
		case http.StatusOK:
			e.BodyHash, e.Size = digest(got.body), m.Size
		case 0, http.StatusServiceUnavailable:
			return false
		default:
			e.Kind = "denied"
		}
	}
	a.c.edit(func(*record) {
		a.log.Events = append(a.log.Events, e)
		if carriesBlock(e.Kind) {
			a.got[e.blockID] = true
		}
		for _, hash := range e.Hashes {
			a.named[blockID{e.Producer, e.Seq, hash}] = true
		}
	})
	if e.Kind == "gap" || e.Kind == "denied" {
		pause(a.c.ctx, 1000)
		return false
	}
	if a.cursor = m.Cursor; a.positions != nil && carriesBlock(e.Kind) {
		a.positions[m.Producer] = position{m.Producer, m.Seq, m.Hash, m.Lineage}
	}
	return true
}

// place is what an application that goes by positions posts.
func (a *app) place() map[string]any {
	switch {
	case a.positions != nil:
		return map[string]any{"positions": slices.AppendSeq([]position{}, maps.Values(a.positions))}
	case a.cursor != "":
		return map[string]any{"cursor": a.cursor}
	}
	return map[string]any{}
}

// visit follows one node over one connection.
func (a *app) visit(ctx context.Context, n *node, byHeader bool) {
	handle := func(m message) bool { return a.commit(n, m, n.fetch) }
	if a.byPositions && !n.ancient() {
		n.resume(ctx, a.place(), handle)
		return
	}
	path, header := "/v1/events/blocks", ""
	if byHeader {
		header = a.cursor
	} else if a.cursor != "" {
		path += "?after=" + a.cursor
	}
	n.listen(ctx, path, header, handle)
}

// visitByCommand follows one node with `larkcast follow`, which is killed when the context ends.
func (a *app) visitByCommand(ctx context.Context, n *node) {
	out := filepath.Join(a.c.dir, a.log.Name)
	flags := []string{"--out", out}
	if a.positions == nil {
		flags = append(flags, "--after", a.cursor)
	}
	if a.byPositions && !n.ancient() {
		var lines []byte
		for _, p := range a.positions {
			lines = append(append(lines, encode(p)...), '\n')
		}
		must(os.WriteFile(out+".jsonl", lines, 0o600))
		flags = append(flags, "--positions", out+".jsonl")
	}
	cmd := n.larkcast(ctx, "follow", flags...)
	pipe, err := cmd.StdoutPipe()
	must(err)
	if cmd.Start() != nil {
		return // The context has ended.
	}
	for lines := bufio.NewScanner(pipe); lines.Scan(); {
		var m message
		if json.Unmarshal(lines.Bytes(), &m) != nil {
			break // The kill cut this line short.
		}
		a.commit(n, m, func(blockID) answer {
			path := filepath.Join(out, fmt.Sprintf("%s-%d", m.Producer, m.Seq))
			if m.Event != "block" {
				path += "-" + m.Hash
			}
			defer os.Remove(path)
			body, _ := os.ReadFile(path) // A missing file has the wrong hash.
			return answer{status: http.StatusOK, body: body}
		})
	}
	_ = cmd.Wait() // It ends by the kill, or with its node.
}

// stay follows one node across its restarts.
func (a *app) stay(ctx context.Context, n *node) {
	for ok := true; ok; ok = pause(ctx, 50) {
		a.visit(ctx, n, n.index%2 == 0)
	}
}

// rove moves to a random node every second or so.
func (a *app) rove(ctx context.Context, rng *rand.Rand, byCommand bool) {
	a.cursor = origin
	for pause(ctx, 20) {
		n := a.c.nodes[rng.IntN(len(a.c.nodes))]
		visit, cancel := context.WithTimeout(ctx, time.Duration(200+rng.IntN(1500))*time.Millisecond)
		if byCommand {
			a.visitByCommand(visit, n)
		} else {
			a.visit(visit, n, rng.IntN(2) == 0)
		}
		cancel()
	}
}

// heads returns each producer's last confirmed number.
func (c *cluster) heads() map[int]uint64 {
	heads := map[int]uint64{}
	c.edit(func(r *record) {
		for _, a := range r.Attempts {
			if a.Status == http.StatusOK {
				heads[a.Producer] = max(heads[a.Producer], a.Seq)
			}
		}
	})
	return heads
}

// confirmed returns every block that has been confirmed.
func (c *cluster) confirmed() (ids []blockID) {
	c.edit(func(r *record) {
		for _, a := range r.Attempts {
			if a.Status == http.StatusOK {
				ids = append(ids, a.blockID)
			}
		}
	})
	return ids
}

// await waits until the application has some blocks, and records whether it got them in time. Until every node
// is upgraded, a conflict that names a block ends the wait for it. The block itself is still owed at the end.
func (a *app) await(ids ...blockID) {
	lacks, upgrading := slices.Clone(ids), slices.ContainsFunc(a.c.nodes, (*node).released)
	has := func(id blockID) bool { return a.got[id] || upgrading && a.named[id] }
	a.c.eventually(2, "the first blocks that "+a.log.Name+" lacks", func() any {
		a.c.edit(func(*record) { lacks = slices.DeleteFunc(lacks, has) })
		return lacks[:min(5, len(lacks))]
	}, []blockID{})
}

// settle waits until every node has delivered all that is confirmed now.
func (c *cluster) settle() {
	confirmed := c.confirmed()
	c.each(func(n *node) {
		n.awaitReady()
		c.residents[n.index].await(confirmed...)
	})
}

// replay reads a node's whole history as a new application, from the cursor or with none.
func (c *cluster) replay(n *node, why, cursor string) {
	a := c.newApp(fmt.Sprintf("the replay of %v %s", n, why), -1)
	a.cursor, a.byPositions = cursor, n.index%3 == 1
	a.log.Partial = true // it ends while blocks may still come, so the wait below checks its end
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go a.stay(ctx, n)
	a.await(c.confirmed()...)
}
