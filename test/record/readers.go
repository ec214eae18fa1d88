package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// origin is the documented cursor before every block.
const origin = "c1_____w"

func (w *world) newReader(kind readerKind) *reader {
	a := &reader{Kind: kind, Stayed: true}
	w.edit(func(r *record) { a.Name, r.Reads = fmt.Sprint(kind, "-", len(r.Reads)), append(r.Reads, a) })
	return a
}

// eventOf is what the record keeps of an event.
func (n *node) eventOf(name string, got answer) event {
	e := event{
		Name: name, At: n.w.now(), Node: n.index, block: block{slices.Index(n.w.keys[:], got.Producer), max(got.Seq, got.First), got.Hash},
		Size: got.Size, Label: got.Label, Possible: got.Possible, Hashes: got.Hashes, ID: got.ID, Last: got.Last,
	}
	if !got.ReceivedAt.IsZero() {
		e.Received = got.ReceivedAt.Sub(n.w.began)
	}
	if name == "refused" {
		e.Got = got.String()
	}
	return e
}

func (w *world) note(a *reader, e event) { w.edit(func(*record) { a.Events = append(a.Events, e) }) }

// witness follows the node from block 1 for one life, and resumes only after a gap.
func (n *node) witness(alive context.Context) {
	a, cursor := n.w.newReader(witness), origin
	for more := true; more; more = pause(alive, 200*time.Millisecond) {
		for name, got := range n.stream(alive, http.MethodGet, "/v1/events/blocks?after="+cursor, nil) {
			e := n.eventOf(name, got)
			n.w.note(a, e)
			if e.delivers() {
				cursor = got.Cursor
			}
		}
	}
	n.w.edit(func(*record) { a.Stayed = false })
}

// rover is an application that stores its place with each block, crashes often, and moves between nodes.
type rover struct {
	*reader
	rng       *rand.Rand
	cursor    string
	positions map[string]position
}

func (w *world) rove(kind readerKind, rng *rand.Rand) {
	a := &rover{reader: w.newReader(kind), rng: rng, cursor: origin, positions: map[string]position{}}
	for n := pick(rng, w.nodes[:]...); ; time.Sleep(10 * time.Millisecond) {
		if rng.IntN(3) == 0 {
			n = pick(rng, w.nodes[:]...)
		}
		a.visit(n)
	}
}

// visit reads one stream for a short time, or for a few events.
func (a *rover) visit(n *node) {
	ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond+upTo(a.rng, 3*time.Second))
	defer cancel()
	method, path, place := http.MethodGet, "/v1/events/blocks?after="+a.cursor, []byte(nil)
	consumer := "/v1/consumers/" + a.Name
	switch a.Kind {
	case byPositions:
		rows := slices.AppendSeq([]position{}, maps.Values(a.positions))
		method, path, place = http.MethodPost, "/v1/events/blocks", encode(map[string]any{"positions": rows})
	case byConsumer:
		if got := n.call(time.Second, http.MethodPut, consumer+"?after="+a.cursor, nil); got.status/100 != 2 {
			n.w.note(a.reader, n.eventOf("refused", got))
			return
		}
		path = "/v1/events/blocks?consumer=" + a.Name
	case byCursor, witness:
	}
	left := pick(a.rng, 1+a.rng.IntN(4), 1000, 1000)
	for name, got := range n.stream(ctx, method, path, place) {
		e := n.eventOf(name, got)
		if !e.delivers() {
			n.w.note(a.reader, e)
			continue
		}
		body := n.fetch(2*time.Second+timeFor(e.Size), e.block)
		if body.status != http.StatusOK {
			e.Name, e.Got = "refused", body.String()
			n.w.note(a.reader, e)
			return
		}
		e.Got = digest(body.body)
		n.w.note(a.reader, e)
		a.cursor, a.positions[got.Producer] = got.Cursor, got.position
		if a.Kind == byConsumer && a.rng.IntN(10) == 0 &&
			n.call(time.Second, http.MethodPost, consumer+"/ack", encode(map[string]string{"cursor": a.cursor})).status/100 == 2 {
			n.w.note(a.reader, event{Name: "acked", At: e.At, Node: n.index, block: e.block})
		}
		if left--; left == 0 {
			return
		}
	}
}
