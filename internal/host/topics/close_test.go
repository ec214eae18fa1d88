package topics

import (
	"context"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestCloseWaitsForPostsWithinALimit(t *testing.T) {
	const slow = CloseWait + time.Second
	for title, c := range map[string]struct {
		search, dial, transfer, unfound, takes time.Duration
		unsent                                 int
	}{
		"a slow search":           {search: slow, takes: slow},
		"a slow dial":             {dial: slow, takes: slow},
		"a slow link":             {transfer: slow, takes: 2 * slow},
		"an endless search":       {search: time.Hour, takes: closeLimit, unsent: 2},
		"no subscriber":           {unfound: time.Hour, takes: closeLimit, unsent: 2},
		"empty searches at first": {unfound: slow, takes: 2 * lonelyPause},
	} {
		t.Run(title, func(t *testing.T) {
			inWorld(t, func(w *world) {
				poster := w.add()
				if c.transfer > 0 {
					w.rate = fullWrite / int(c.transfer.Seconds())
				}
				subscriber := w.subscribers(1)[0]
				dial, began := poster.config.Dial, time.Now()
				poster.config.Providers = func(ctx context.Context, service string) ([]ident.Key, error) {
					if sleep(ctx, c.search); time.Since(began) < c.unfound {
						return nil, nil
					}
					return poster.providers(ctx, service)
				}
				poster.config.Dial = func(ctx context.Context, peer ident.Key, service string) (Conn, error) {
					sleep(ctx, c.dial)
					return dial(ctx, peer, service)
				}
				poster.post(unique(2, fullWrite)...)
				poster.Close()
				if took := time.Since(began); took.Round(time.Second) != c.takes {
					w.Errorf("closing took %v, want %v", took, c.takes)
				}
				time.Sleep(time.Second)
				poster.wantCount("drop_topic_unsent", c.unsent)
				subscriber.wantCount("topic_accepted", 2-c.unsent)
			})
		})
	}
}
