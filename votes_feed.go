package larkcast

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/votefeed"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// feedEpoch is only an origin for the monotonic clock.
var feedEpoch = time.Now()

func feedTime(now time.Time) votefeed.Now { return votefeed.Now{Steady: now.Sub(feedEpoch), Wall: now} }

// feedVotes returns the function by which the core adds a vote to the feed. Those of one turn are added together.
func (n *Node) feedVotes(e *env.Env) func(*wire.Vote, bool) {
	var fresh []votefeed.Entry
	flush := e.NewTimer(func() {
		n.ballots.feed.Add(fresh, time.Since(feedEpoch))
		clear(fresh)
		fresh = fresh[:0]
	})
	return func(vote *wire.Vote, early bool) {
		fresh = append(fresh, votefeed.Entry{Vote: vote, Early: early})
		flush.Within(0)
	}
}

// followReaders has the core take the groups that are read from now on. The event loop must not have started.
func (n *Node) followReaders() {
	feed := &n.ballots.feed
	tell := func() { n.core.Votes.Read(feed.Read()) }
	feed.Changed = func() { _ = n.driver.Do(tell) } // the streams of a closed node say so themselves
	tell()
}
