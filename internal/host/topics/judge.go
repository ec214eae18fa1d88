package topics

import (
	"context"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/overlay"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/verdicts"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

const (
	// maxUnjudged bounds the bytes of the messages that have no verdict, and judgeWithin their wait.
	maxUnjudged, judgeWithin = 16 << 20, 10 * time.Second
	// A batch ends with the message that takes it beyond batchBytes.
	batchBytes = 256 << 10
	// A message that got no verdict rests for a pause that doubles up to longestRest.
	longestRest = time.Second
	// lastLine comes after those of the ranks. A rank that is deferred much waits there, so that it holds up no new message.
	lastLine = ranks
)

// Judge gives one verdict for each message.
type Judge func(context.Context, []Message) ([]judge.Verdict, error)

// candidate is a message that has no verdict yet. It takes room in its link's window until the judge has answered for it.
type candidate struct {
	*entry
	from     *account
	lane     rank
	line     rank          // in which it waits for the judge
	answered bool          // so that its room is given back
	took     time.Duration // to pull
	rest     time.Duration
	due      time.Time // when its rest ends
}

// inbox is the candidates of one origin that are not with the judge.
type inbox struct {
	origin  overlay.Origin
	waiting [lastLine + 1]queue[*candidate]
	resting queue[*candidate]
	bytes   int
}

type judging struct {
	judge    Judge
	inboxes  []*inbox
	turn     int               // the inbox that went last
	waiting  [lastLine + 1]int // candidates
	deferred [ranks]loudness
	bytes    int // of all candidates
	// calls is the goroutines that call the judge, and starting those that have yet to take a batch.
	calls, starting int
	faults          verdicts.Faults
	batches         verdicts.Batches
	failing         bool // the judge has failed, and accepted nothing since
}

func (j *judging) backlog() (count int) {
	for _, waiting := range j.waiting {
		count += waiting
	}
	return count
}

// file puts a candidate in its origin's inbox.
func (j *judging) file(c *candidate, now time.Time) {
	i := slices.IndexFunc(j.inboxes, func(in *inbox) bool { return in.origin == c.from.origin })
	if i < 0 {
		i, j.inboxes = len(j.inboxes), append(j.inboxes, &inbox{origin: c.from.origin})
	}
	in := j.inboxes[i]
	if in.bytes += c.cost(); c.due.After(now) {
		in.resting.push(c)
	} else {
		in.waiting[c.line].push(c)
		j.waiting[c.line]++
	}
}

// take removes the first candidate from one of an inbox's queues.
func (j *judging) take(in *inbox, q *queue[*candidate]) *candidate {
	c := q.pop()
	if in.bytes -= c.cost(); q != &in.resting {
		j.waiting[c.line]--
	}
	return c
}

// submit has a message judged. Where room is short, the origin that takes the most loses its loudest.
func (t *Topic) submit(c *candidate, now time.Time) {
	j := &t.judging
	t.store.held[c.tag], c.line = c.entry, c.rank
	if j.bytes += c.cost(); j.judge == nil {
		t.settle(c, judge.Accept, now)
		return
	}
	for j.file(c, now); j.bytes > t.share.memory(maxUnjudged); {
		in := slices.MaxFunc(j.inboxes, func(a, b *inbox) int { return a.bytes - b.bytes })
		if in.bytes == 0 { // all are with the judge
			break
		}
		q := &in.resting
		for r := lastLine; len(*q) == 0; r-- {
			q = &in.waiting[r]
		}
		t.discard(j.take(in, q), "drop_topic_unjudged")
	}
	t.startCalls()
}

func (t *Topic) startCalls() {
	for j := &t.judging; j.calls < t.Parallel && j.starting*j.batches.Size(j.backlog(), t.Parallel) < j.backlog(); {
		j.calls++
		j.starting++
		go t.callJudge()
	}
}

// callJudge calls the judge for as long as candidates wait.
func (t *Topic) callJudge() {
	t.mu.Lock()
	defer t.mu.Unlock()
	j := &t.judging
	for j.starting--; j.backlog() > 0 && t.life.Err() == nil; {
		batch, messages := j.nextBatch(j.batches.Size(j.backlog(), t.Parallel))
		t.mu.Unlock()
		began := time.Now()
		answers, err := verdicts.Call(t.life, j.judge, messages)
		t.mu.Lock()
		j.batches.Note(len(batch), time.Since(began), err)
		if err != nil {
			j.faults.Add(err)
			t.report(true, time.Now())
			answers = slices.Repeat([]judge.Verdict{judge.NotYet}, len(batch))
		}
		now := time.Now()
		for i, c := range batch {
			if err == nil && answers[i] == judge.NotYet {
				j.putOff(c, now)
			}
			t.settle(c, answers[i], now)
		}
	}
	j.calls--
}

// nextBatch takes the lowest ranks first, and within a rank the origins in turn.
func (j *judging) nextBatch(size int) (batch []*candidate, messages []Message) {
	bytes := 0
	for r := range j.waiting {
		for j.waiting[r] > 0 && len(batch) < size && bytes < batchBytes {
			j.turn = (j.turn + 1) % len(j.inboxes)
			if in := j.inboxes[j.turn]; len(in.waiting[r]) > 0 {
				c := j.take(in, &in.waiting[r])
				batch, messages, bytes = append(batch, c), append(messages, c.Message), bytes+c.cost()
			}
		}
	}
	return batch, messages
}

func (t *Topic) settle(c *candidate, verdict judge.Verdict, now time.Time) {
	switch {
	case t.store.held[c.tag] != c.entry: // the application has posted it meanwhile
		t.discard(c, "drop_topic_duplicate")
	case verdict == judge.Accept:
		t.dismiss(c)
		usual := &t.pulls.usual[c.lane]
		*usual += (c.took - *usual) / 64
		c.from.useful, t.scouting.source = now, c.from
		t.report(false, now)
		t.accept(c.entry, now)
	case verdict == judge.Reject:
		t.remember(c.entry, false, now)
		if !c.from.refused {
			c.from.refused = true
			signal(c.from.wake)
		}
		t.discard(c, "drop_topic_rejected")
	default:
		c.rest = min(max(2*c.rest, tickEvery), longestRest)
		c.due = now.Add(c.rest)
		t.judging.file(c, now)
	}
}

// dismiss gives back the room that a candidate took.
func (t *Topic) dismiss(c *candidate) {
	t.judging.bytes -= c.cost()
	c.leaveWindow()
}

func (c *candidate) leaveWindow() {
	if !c.answered {
		c.answered = true
		c.from.refund(c.lane, c.tag)
	}
}

// putOff takes a candidate that the judge itself has deferred out of the way of others.
func (j *judging) putOff(c *candidate, now time.Time) {
	c.leaveWindow()
	if c.line = c.rank; j.deferred[c.rank].add(now, c.cost()) > 0 {
		c.line = lastLine
	}
}

func (t *Topic) discard(c *candidate, why env.Counter) {
	t.dismiss(c)
	t.store.release(c.entry)
	t.Count(why, 1)
}

// rejudge wakes the candidates that have rested, and drops those that have waited too long, without remembering them.
func (t *Topic) rejudge(now time.Time) {
	j := &t.judging
	for _, in := range j.inboxes {
		for r := range in.waiting {
			for q := &in.waiting[r]; len(*q) > 0 && now.Sub((*q)[0].since) > judgeWithin; {
				t.discard(j.take(in, q), "drop_topic_unjudged")
				if r != lastLine {
					j.faults.Add(verdicts.ErrBehind)
				}
			}
		}
		for range len(in.resting) {
			if c := j.take(in, &in.resting); now.Sub(c.since) > judgeWithin {
				t.discard(c, "drop_topic_unjudged")
			} else {
				j.file(c, now)
			}
		}
	}
	j.inboxes = slices.DeleteFunc(j.inboxes, func(in *inbox) bool { return in.bytes == 0 })
	t.startCalls()
}
