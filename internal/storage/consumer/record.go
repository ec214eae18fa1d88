package consumer

import (
	"maps"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/storage/position"
)

// Record is a consumer, or one acknowledgement, as it is stored in JSON.
type Record struct {
	Name string `json:"name"`
	list
	Fallbacks list                `json:"proven,omitzero"`
	Proofs    []Proof             `json:"proofs,omitempty"`
	Created   time.Duration       `json:"created_ns,omitempty"` // on the store's clock, in a snapshot
	Format1   []position.Position `json:"acked,omitempty"`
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
	return Record{Name: a.name, list: listOf(a.to), Fallbacks: listOf(a.fallbacks), Proofs: a.proofs}
}

// Records returns a snapshot.
func (all Set) Records() (records []Record) {
	for _, name := range all.Names() {
		c := all[name]
		proofs := slices.SortedFunc(maps.Values(c.proofs), func(a, b Proof) int { return a.Producer.Compare(b.Producer) })
		r := Ack{name: name, to: c.marks.Sorted(), fallbacks: c.fallbacks.Sorted(), proofs: proofs}.Record()
		r.Created = c.created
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
		c.move(to, slices.Concat(r.Fallbacks.parse(), c.fallbacksFor(to, node)), r.Proofs)
	}
}
