package assembly

import (
	"slices"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// growthSteps is how often Grew is called while the data comes. Each wakes a worker, and the last part waits for the rebuild.
	growthSteps = 16
	// If no more than 1/overtakenShare of the data is lacking, a rebuild waits for the rest of the turn.
	overtakenShare = 12
)

// early is what is done for a wide body before it is whole.
type early struct {
	reported int // data shreds, at the last call of Grew
	hashed   int // leading bytes that a job was started for
	hashing  bool
	// placed has the data stripes that were whole at the first rebuild. Later shreds do not go into the body.
	placed wire.Stripes
	// proven says that all of the body is what the header's root commits to.
	proven bool
}

// Unfinished returns the memory in which the body is put together. Only what is Final may be read.
func (a *Assembly) Unfinished() []byte { return a.config.Buffer.Bytes() }

// Final reports whether some bytes of the body are in place. They are those of the header's root, and never change.
func (a *Assembly) Final(from, to int) bool {
	l := a.Layout
	for stripe := l.StripeOf(from / l.ShredSize); stripe <= l.StripeOf((to-1)/l.ShredSize); stripe++ {
		if !a.inPlace(stripe) {
			return false
		}
	}
	return true
}

func (a *Assembly) inPlace(stripe int) bool {
	if a.early.proven || a.early.placed != nil {
		return a.early.proven || a.early.placed.Has(stripe)
	}
	s := a.stripes[stripe]
	return s != nil && a.DataOf(stripe)&^s.Have == 0
}

// leading returns how many of the body's first bytes are Final.
func (a *Assembly) leading() int {
	l, stripe := a.Layout, 0
	for stripe < l.DataStripes() && a.inPlace(stripe) {
		stripe++
	}
	return min(l.Size, stripe*l.StripeLen*l.ShredSize)
}

// workAhead has what has come of a wide body written, and hashed as far as it has no gap.
func (a *Assembly) workAhead() {
	if a.config.Grew == nil || a.data-a.early.reported <= a.Layout.Data/growthSteps {
		return
	}
	a.early.reported = a.data
	a.config.Grew()
	upTo := a.leading()
	if a.early.hashing || upTo-a.early.hashed < a.Layout.Size/growthSteps/2 || a.midstates() != nil {
		return
	}
	bytes := upTo - a.early.hashed
	a.early.hashed, a.early.hashing = upTo, a.Hold()
	a.config.Env.Start(env.Job{
		Work: env.Rebuild, Units: bytes, Arithmetic: env.Arithmetic{Chained: bytes},
		Run: a.config.Buffer.Hash(upTo),
		Done: func() {
			a.early.hashing = false
			a.Release()
		},
	})
}

// midstates returns those that the proofs have brought, or nil if they are too few to save time. Any relay can
// change one, so each is what most of its stripes say, if there is a majority.
func (a *Assembly) midstates() []block.Midstate {
	count, _ := block.Segments(a.Layout.Size)
	midstates, leads, known := make([]block.Midstate, count), make([]int, count), 0
	for stripe, s := range a.stripes[:a.Layout.DataStripes()] {
		if count == 0 || s == nil || s.Proof == nil || s.Proof.Midstate == (block.Midstate{}) {
			continue
		}
		switch i := stripe % count; {
		case midstates[i] == s.Proof.Midstate:
			leads[i]++
		case leads[i] > 0:
			leads[i]--
		default:
			if midstates[i] == (block.Midstate{}) {
				known++
			}
			midstates[i], leads[i] = s.Proof.Midstate, 1
		}
	}
	if 2*known <= count {
		return nil
	}
	return midstates
}

func (a *Assembly) rebuildIfEnough() {
	if a.state != Collecting {
		return
	}
	if a.Missing() > 0 {
		a.workAhead()
		return
	}
	a.EnoughAt = a.config.Env.Now()
	// Parity often overtakes the last data in the same read, and however little is decoded, that takes a pass over the whole body.
	lacking := a.Layout.Data - a.data
	a.finishing = a.guess.known == nil && lacking > 0 && lacking <= a.Layout.Data/overtakenShare
	if a.enter(Rebuilding); a.finishing {
		a.config.Env.After(0, a.rebuild)
	} else {
		a.rebuild()
	}
}

// Uses reports whether a stripe could still go into the body.
func (a *Assembly) Uses(stripe int) bool {
	return a.state == Collecting || a.finishing && stripe < a.Layout.DataStripes()
}

func (a *Assembly) rebuild() {
	a.Check()
	a.finishing = false
	var (
		e, size, midstates = a.config.Env, a.Layout.Size, a.midstates()
		allData, guessed   = a.data == a.Layout.Data, a.guess.known != nil
		proving, hashing   = a.arithmetic(midstates)
		prove, hash        = a.config.Buffer.Rebuild(a.guess.known, midstates)
		proven             bool
		body               *shred.Body
	)
	finish := func() { a.finishRebuild(body, proven || allData, guessed) }
	if a.config.Grew == nil {
		e.Start(env.Job{Work: env.Rebuild, Units: size, Arithmetic: proving.Plus(hashing), Done: finish, Run: func() {
			if proven = prove(); proven {
				body = hash()
			}
		}})
		return
	}
	// The disk takes what has come while the rest is decoded, and that while the body is hashed.
	a.notePlaced()
	e.Start(env.Job{Work: env.Rebuild, Units: size, Arithmetic: proving, Run: func() { proven = prove() }, Done: func() {
		if a.early.proven = proven; !proven {
			finish()
			return
		}
		e.Start(env.Job{Work: env.Rebuild, Units: size, Arithmetic: hashing, Run: func() { body = hash() }, Done: finish})
		a.config.Grew()
	}})
	a.config.Grew()
}

// notePlaced is called at each rebuild, and acts at the first.
func (a *Assembly) notePlaced() {
	if a.early.placed != nil {
		return
	}
	placed := wire.NewStripes(a.Layout.DataStripes())
	for stripe := range a.Layout.DataStripes() {
		if a.inPlace(stripe) {
			placed.Add(stripe)
		}
	}
	a.early.placed = placed
}

// arithmetic returns that of the two steps of a rebuild.
func (a *Assembly) arithmetic(midstates []block.Midstate) (proving, hashing env.Arithmetic) {
	l := a.Layout
	lacking := l.Data - a.data
	proving = env.Arithmetic{Coded: 2 * l.Size * min(lacking, 1), Hashed: lacking*l.ShredSize + l.Data*len(block.Digest{})}
	if a.guess.known != nil {
		proving.Coded *= columnCost
	}
	if midstates == nil {
		return proving, env.Arithmetic{Chained: l.Size - a.early.hashed}
	}
	unknown := len(slices.DeleteFunc(slices.Clone(midstates), func(m block.Midstate) bool { return m != block.Midstate{} }))
	return proving, env.Arithmetic{Hashed: l.Size, Chained: l.Size / len(midstates) * unknown}
}

// finishRebuild takes the body, or nil. With final, no other shreds could give another outcome.
func (a *Assembly) finishRebuild(body *shred.Body, final, guessed bool) {
	e := a.config.Env
	if a.body = body; guessed {
		a.judgeGuess(body != nil)
	}
	switch {
	case body != nil:
		a.enter(Complete)
	case final:
		e.Count("drop_invalid_block")
		a.enter(Invalid)
	default:
		if !guessed {
			e.Count("drop_bad_encoding")
			a.dataOnly = true
		}
		a.state = Collecting
		a.Check()
		a.rebuildIfEnough()
		if a.state == Collecting {
			a.config.Changed()
		}
	}
}

// Encoding returns the arithmetic of cutting a body into shreds and hashing them, with its parity unless that comes apart.
func Encoding(l block.Layout, apart bool) env.Arithmetic {
	if apart || l.Total == l.Data {
		return env.Arithmetic{Hashed: l.Size}
	}
	return env.Arithmetic{Hashed: l.Total * l.ShredSize, Coded: l.Total * l.ShredSize}
}
