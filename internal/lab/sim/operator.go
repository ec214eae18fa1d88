package sim

import (
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// operatorDelay is how long a node must have asked for an explicit call before its operator makes it.
const operatorDelay = 10 * time.Second

// lookEvery is how often the operator reads the status.
const lookEvery = time.Second

// operate declares a node ready that can never have a quorum again. In any other case the promises have it get
// ready by itself. It is called between windows, since it looks at every node.
func (w *world) operate() {
	if w.engine.now < w.looked+lookEvery {
		return
	}
	w.looked = w.engine.now
	var waiting []*host
	for _, h := range w.hosts {
		if !h.running() || h.process.ready {
			h.waitingSince = w.looked
		} else if w.looked-h.waitingSince > operatorDelay {
			waiting = append(waiting, h)
		}
	}
	if len(waiting) == 0 {
		return
	}
	able := w.ableToGetReady()
	for _, h := range waiting {
		if !able[h.index] {
			h.waitingSince = w.looked
			w.engine.schedule(h, w.looked, func() { h.call((*Node).forceReady) })
			return // it may give the others their quorum
		}
	}
}

func (n *Node) forceReady() {
	if !n.host.running() {
		return
	}
	why := n.Core().Chain.Why()
	if why != "" && why != chain.CannotSave {
		n.host.recorder.ForcedReady(n.host.clock())
		n.Core().Chain.ForceReady()
	}
}

// ableToGetReady returns, by index, whether a node is ready or could get a quorum from the nodes that are left.
// Nobody knows what a node that is down will remember, so it counts as able.
func (w *world) ableToGetReady() []bool {
	gone, lastWent := w.goneForGood()
	inMinority := -plan.Forever // the nodes that ran then are no ready peers for a quorum
	if w.mostAreGone(gone) {
		inMinority = lastWent
	}
	able := make([]bool, len(w.hosts))
	for i, h := range w.hosts {
		able[i] = !gone[i] && (h.process == nil || h.process.ready)
	}
	for grown := true; grown; {
		grown = false
		for i := range w.hosts {
			if !able[i] && !gone[i] && w.canHaveQuorum(i, gone, able, inMinority) {
				able[i], grown = true, true
			}
		}
	}
	return able
}

func (w *world) canHaveQuorum(node int, gone, able []bool, inMinority time.Duration) bool {
	rule := w.quorums.For(node, w.hosts[node].recorder.Remembered(plan.Forever))
	var ready, against, members, listed, all int
	for other := range w.hosts {
		if gone[other] || !w.quorums.CanTalk(node, other) {
			continue
		}
		all++
		if p := w.hosts[other].process; able[other] && (p == nil || w.planTime(p.started) > inMinority) {
			ready++
		} else if able[other] {
			against++
		}
		if slices.Contains(rule.Members, other) {
			members++
		}
		if slices.Contains(rule.Listed, other) {
			listed++
		}
	}
	if against >= ready {
		ready = 0
	}
	return rule.Met(ready, members, listed, all)
}

// mostAreGone reports whether most nodes are, or most of the dialable ones.
func (w *world) mostAreGone(gone []bool) bool {
	return slices.ContainsFunc([]bool{false, true}, func(withNAT bool) bool {
		count := map[bool]int{}
		for i, spec := range w.plan.Nodes {
			if withNAT || !spec.NAT {
				count[gone[i]]++
			}
		}
		return count[true] > count[false]
	})
}

// goneForGood returns, by index, whether a node has stopped and does not start again in this run, and when the last did.
func (w *world) goneForGood() (gone []bool, last time.Duration) {
	gone = make([]bool, len(w.hosts))
	for _, f := range w.plan.Faults {
		if (f.Kind == scenario.Kill || f.Kind == scenario.PowerLoss) && f.At <= w.planTime(w.engine.now) && f.Until() >= w.plan.End {
			for _, i := range f.Nodes {
				gone[i], last = true, max(last, f.At)
			}
		}
	}
	return gone, last
}

var ruinedFile = regexp.MustCompile(`both copies in the file "(\w+)".*remove that file`)

// removeRuined does what the store's error tells an operator to, when rot has hit both copies of a small file.
func (h *host) removeRuined() {
	if _, err := store.Open(h.disk.files.Clone(), store.Options{Suite: h.world.suite}); errors.Is(err, store.ErrDamaged) {
		if named := ruinedFile.FindStringSubmatch(err.Error()); named != nil {
			_, _ = h.disk.files.Remove(named[1]), h.disk.files.Sync() // if this fails, so does the inventory
		}
	}
}
