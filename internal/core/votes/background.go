package votes

import "github.com/larkcast/larkcast/internal/env"

// backgroundStalled reports whether votes are owed the usual priority: a machine that is never idle must not starve them.
// Every pause ends with a low rate. Where blocks outlast their pause, that would set the votes against them. So there
// a batch must really have stalled, and blocks must be in time again.
func (in *intake) backgroundStalled() bool {
	y := &in.load.yielder
	return in.load.rate < stormRate && (in.env.Now() >= y.overrunEnds || in.backgroundTook > minResume && !y.blocksSlow())
}

// startBackground has the signatures of the background batch verified at low priority. All else is left to an
// ordinary batch: the application's judge may take locks, and is never called from two threads at once.
func (in *intake) startBackground() {
	b := &in.background
	if b.running || len(b.entries) == 0 {
		return
	}
	b.running = true
	suite, domain := in.suite, in.roll.domain
	began := in.env.Now()
	done := func() {
		in.backgroundTook = in.env.Now() - began
		in.finishBackground()
	}
	in.env.Start(env.Job{Work: env.VerifyBackground, Units: len(b.votes), Done: done, Run: func() {
		b.verify(suite, domain)
	}})
}

// finishBackground queues the genuine votes of the background batch to be judged.
func (in *intake) finishBackground() {
	b := &in.background
	for i, e := range b.entries {
		if e.stage == unverified {
			if !b.genuine[i] {
				in.failed(&e)
				continue
			}
			e.stage = verified
		}
		in.queues[toJudge].push(in.env.Now(), e)
	}
	b.reset()
	in.schedule()
}
