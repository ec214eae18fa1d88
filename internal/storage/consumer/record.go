package consumer

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/position"
)

// Record is a consumer, or one acknowledgement, as it is stored in JSON.
type Record struct {
	Name string `json:"name"`
	list
	Fallbacks list                `json:"proven,omitzero"`
	At        time.Duration       `json:"at_ns,omitempty"`      // on the store's clock
	Created   time.Duration       `json:"created_ns,omitempty"` // likewise, in a snapshot
	Partings  []parting           `json:"partings,omitempty"`   // in a snapshot
	Format1   []position.Position `json:"acked,omitempty"`
}

// parting is a position.Parting in JSON.
type parting struct {
	position.Parting
	Header []byte `json:"header"`
}

// list is some marks. An earlier release finds none in one that this release wrote, and so keeps every block.
type list struct {
	Marks []byte `json:"taken,omitempty"`
	position.OldList
}

func listOf(marks []position.Mark) list { return list{Marks: position.AppendMarks(nil, marks)} }

func (l list) parse() []position.Mark {
	marks, _ := position.ParseMarks(l.Marks) // the journal has checksums, and without marks a consumer keeps every block
	old, _ := l.Parse()
	return append(old, marks...)
}

func (r *Record) marks() []position.Mark {
	marks := r.parse()
	for _, p := range r.Format1 {
		marks = append(marks, position.Old(p))
	}
	return marks
}

// Record returns what is to be stored of an acknowledgement.
func (a Ack) Record() Record {
	return Record{Name: a.name, list: listOf(a.to), Fallbacks: listOf(a.fallbacks), At: a.at}
}

// Records returns a snapshot.
func (all Set) Records() (records []Record) {
	for _, name := range all.Names() {
		c := all[name]
		r := Ack{name: name, to: c.marks.Sorted(), fallbacks: c.fallbacks.Sorted(), at: c.moved}.Record()
		r.Created = c.created
		for _, p := range c.partings {
			r.Partings = append(r.Partings, parting{p, blocklog.AppendHeader(nil, p.Lowest)})
		}
		records = append(records, r)
	}
	return records
}

// Named returns the consumers of some records, before they have acknowledged anything.
func Named(records []Record) Set {
	all := Set{}
	for _, r := range records {
		all[r.Name] = newConsumer()
	}
	return all
}

// Replay applies the records from which the set was Named, and judges each anew. In the backup of a running
// node the last ones may lie ahead of the blocks, and an earlier one is then the fallback.
func (all Set) Replay(records []Record, node Node) {
	for _, r := range records {
		c, to := all[r.Name], r.marks()
		c.created = max(c.created, r.Created)
		c.move(to, slices.Concat(r.Fallbacks.parse(), c.fallbacksFor(to, node)), r.At)
		for _, p := range r.Partings {
			c.resume(p)
		}
	}
}

func (c *Consumer) resume(p parting) {
	if h, ok := blocklog.ParseHeader(p.Header); ok {
		p.Lowest = h
		traces := c.traces[h.Producer]
		traces.Resume(p.Parting)
		c.traces[h.Producer], c.partings = traces, append(c.partings, p.Parting)
	}
}
