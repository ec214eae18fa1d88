package assembly

import "github.com/larkcast/larkcast/internal/proto/shred"

// columnCost is how many times the work a rebuild is with known bytes, since each column is planned apart.
const columnCost = 2

// guess is the bytes that the node held beforehand. They are never served or passed on, and a rebuild that fails with
// them says nothing of any peer or of the producer.
type guess struct {
	known *shred.Known // or nil
	holes shred.Tally  // of the data shreds that have not come
	wrong bool
}

// Know takes all that the node holds of the body by now. It does nothing once such bytes, or the parity, have proved wrong.
func (a *Assembly) Know(k *shred.Known) {
	if a.state != Collecting || a.guess.wrong || a.dataOnly || len(k.Spans) == 0 {
		return
	}
	a.guess.known, a.guess.holes = k, k.Holes.Tally(func(index int) bool {
		s := a.stripes[a.Layout.StripeOf(index)]
		return s != nil && s.Have.Has(index-s.first)
	})
	a.Check()
	a.rebuildIfEnough()
}

// Short returns how many more parity shreds a rebuild needs. Without known bytes that is Missing.
func (a *Assembly) Short() int {
	if a.state != Collecting || a.guess.known == nil {
		return a.Missing()
	}
	return max(0, a.guess.holes.Parity()-a.parity)
}

// missingBeside returns about how many data shreds make up for some parity, since each fills only the columns in which it has holes.
func (g *guess) missingBeside(parity int) int {
	worst := g.holes.Parity()
	if parity >= worst {
		return 0
	}
	return ((worst-parity)*g.holes.Shreds() + worst - 1) / worst
}

// guessed returns the shreds of a stripe of which every byte is known.
func (a *Assembly) guessed(stripe int) (shreds Mask) {
	if a.guess.known == nil {
		return 0
	}
	first, end := a.Layout.Span(stripe)
	for i := first; i < min(end, a.Layout.Data); i++ {
		if a.guess.known.Holes[i] == 0 {
			shreds |= 1 << (i - first)
		}
	}
	return shreds
}

// judgeGuess takes the outcome of a rebuild with known bytes, and lets go of them.
func (a *Assembly) judgeGuess(right bool) {
	e := a.config.Env
	if right {
		e.Count("blocks_with_head_start")
		bytes := 0
		for _, s := range a.guess.known.Spans {
			bytes += len(s.Data)
		}
		e.Add("known_bytes", bytes)
	} else {
		e.Count("drop_wrong_known_bytes")
	}
	a.guess = guess{wrong: !right}
}
