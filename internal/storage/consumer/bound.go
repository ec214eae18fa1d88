package consumer

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/storage/position"
)

const (
	// maxForeignMarks bounds the positions that all consumers together have of producers which the store does not know.
	maxForeignMarks = 200_000
	// freeMarks of each consumer are not counted, so that large places never shut out ordinary ones.
	freeMarks = 64
)

// ErrTooManyMarks refuses positions that would take memory for nothing that the node has.
var ErrTooManyMarks = fmt.Errorf("the consumers together may have %d positions of producers that this node does not know: "+
	"set the node's members first, or delete a consumer", maxForeignMarks)

// admits reports whether a consumer, which may be new, has room for some positions.
func (all Set) admits(name string, marks []position.Mark, node Node) bool {
	var old position.Marks
	if c := all[name]; c != nil {
		old = c.marks
	}
	added := 0
	for _, m := range marks {
		if _, has := old[m.Producer]; !has && !node.Knows(m.Producer) {
			added++
		}
	}
	if added == 0 {
		return true
	}
	own, others := added, 0
	for other, kept := range all {
		count := 0
		for key := range kept.marks {
			if !node.Knows(key) {
				count++
			}
		}
		if other == name {
			own += count
		} else {
			others += count
		}
	}
	return own <= freeMarks || own+others <= maxForeignMarks
}
