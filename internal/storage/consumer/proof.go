package consumer

import (
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/position"
)

// Proof is what the held headers showed at an acknowledgement: the reader had every block up to a number that was saved by then.
// It is stored, since the backup of a running node can have those blocks without the headers above them.
type Proof struct {
	Producer ident.Key     `json:"producer"`
	Through  uint64        `json:"through"`
	At       time.Duration `json:"at_ns"` // on the store's clock
}

// proofsFor returns what some marks prove now.
func (c *Consumer) proofsFor(marks []position.Mark, node Node) (proofs []Proof) {
	for _, m := range marks {
		evidence := c.evidence(m.Producer, node)
		if m.After(c.marks[m.Producer]) {
			evidence.Taken = c.taken[m.Producer]
		}
		if _, taken := evidence.Released(m); taken.Through() > 0 && node.Holds(m.Producer) {
			proofs = append(proofs, Proof{m.Producer, taken.Through(), node.Now()})
		}
	}
	return proofs
}

// ProvedAt returns the time of the latest Proof. The store's clock must not be behind it, or a later block would pass for proven.
func (all Set) ProvedAt() (latest time.Duration) {
	for _, c := range all {
		for _, p := range c.proofs {
			latest = max(latest, p.At)
		}
	}
	return latest
}
