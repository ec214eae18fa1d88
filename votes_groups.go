package larkcast

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/votes"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// keptFormer is how many of a stream's earlier sets of groups are kept apart. Older ones are joined.
const keptFormer = 64

// formerGroups is what a stream read until some time, and up to a number in the feed.
type formerGroups struct {
	groups wire.Groups
	until  time.Time
	next   uint64
}

func (s *VoteStream) carries(vote *fedVote) bool {
	return (s.window || !vote.early) && s.groups.Takes(vote.Vote)
}

// share returns what a stream is to be told of a loss, by the groups that it has read since the loss began.
func (s *VoteStream) share(loss votes.Loss) (told votes.Loss, concerns bool) {
	all, named := s.groups == wire.AllGroups, wire.NoGroups
	if !all {
		named = s.groups
	}
	for _, former := range s.former {
		switch {
		case former.until.Before(voteTime(loss.From)):
		case former.groups == wire.AllGroups:
			all = true
		default:
			named = named.With(former.groups)
		}
	}
	return loss.For(all, named)
}

// regroup has a stream read other groups.
func (f *voteFeed) regroup(s *VoteStream, groups wire.Groups, now time.Duration, wall time.Time) {
	defer f.review()
	f.mu.Lock()
	defer f.mu.Unlock()
	if groups == s.groups {
		return
	}
	if s.former = append(s.former, formerGroups{s.groups, wall, s.next}); len(s.former) > keptFormer {
		s.former[1].groups = s.former[1].groups.With(s.former[0].groups)
		s.former = slices.Delete(s.former, 0, 1)
	}
	s.groups = groups
	for number := s.next; s.window && number > f.first && now-f.vote(number-1).at <= VoteWindow; number-- {
		vote := f.vote(number - 1)
		had := func(former formerGroups) bool { return number <= former.next && former.groups.Takes(vote.Vote) }
		if groups.Takes(vote.Vote) && !slices.ContainsFunc(s.former, had) {
			s.replay = append(s.replay, *vote)
		}
	}
	s.wake()
}

// review finds out what the readers read, and calls changed if that is news.
func (f *voteFeed) review() {
	f.mu.Lock()
	all, named := false, wire.NoGroups
	for s := range f.readers {
		if s.groups == wire.AllGroups {
			all = true
		} else {
			named = named.With(s.groups)
		}
	}
	news := all != f.all || named != f.named
	f.all, f.named = all, named
	f.mu.Unlock()
	if news && f.changed != nil {
		f.changed()
	}
}

// read returns whether some reader takes every vote, and the groups that the others name.
func (f *voteFeed) read() (all bool, named wire.Groups) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.all, f.named
}

// followReaders has the core take the groups that are read from now on. The event loop must not have started.
func (n *Node) followReaders() {
	feed := &n.ballots.feed
	tell := func() { n.core.Votes.Read(feed.read()) }
	feed.named = wire.NoGroups
	feed.changed = func() { _ = n.driver.Do(tell) } // the streams of a closed node say so themselves
	tell()
}
