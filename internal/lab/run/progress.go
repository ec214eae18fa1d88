package run

import (
	"context"
	"fmt"
	"time"

	"github.com/larkcast/larkcast/internal/lab/clock"
	"github.com/larkcast/larkcast/internal/lab/record"
)

const progressEvery = 3 * time.Second

func (l *Lab) say(format string, args ...any) { fmt.Fprintf(l.options.Progress, format+"\n", args...) }

func (l *Lab) showProgress(ctx context.Context) {
	l.say("running %d of %d nodes in %s", len(l.members), len(l.plan.Nodes), l.scratch)
	for clock.Sleep(ctx, progressEvery) {
		var up, ready, confirmed, delivered int
		for _, m := range l.members {
			p, isReady := m.awake()
			up, ready = up+count(p != nil), ready+count(isReady)
			m.note(func(r *record.Recorder, _ time.Duration) {
				for _, publish := range r.Publishes {
					confirmed += count(publish.Confirmed)
				}
				for _, e := range r.Stream {
					delivered += count(e.Kind == record.Delivery)
				}
			})
		}
		l.say("%-22s %d up, %d ready, %d blocks confirmed, %d deliveries", l.phase(), up, ready, confirmed, delivered)
	}
}

func (l *Lab) phase() string {
	now, p := l.Now(), l.plan
	switch {
	case l.clock.Now() < 0:
		return fmt.Sprintf("starting in %.0f s", -l.clock.Now().Seconds())
	case now <= -p.Warmup:
		return "joining"
	case now < 0:
		return fmt.Sprintf("warming up %.0f/%.0f s", (p.Warmup + now).Seconds(), p.Warmup.Seconds())
	case now < p.Duration:
		return fmt.Sprintf("measuring %.0f/%.0f s", now.Seconds(), p.Duration.Seconds())
	case now < p.End:
		return fmt.Sprintf("draining %.0f/%.0f s", (now - p.Duration).Seconds(), (p.End - p.Duration).Seconds())
	}
	return "reading blocks back"
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
