# A topic that closed beside its node could report nothing

**Found by** CI.

## How it showed

`TestClosingReportsPostsThatNobodyTook` failed once: a topic's `Close` gave nil for a post that nobody had taken.

## Cause

The node's `Close` also closed that topic, and whichever ended first took its count. If the topic's began first, the node did not wait for it, and closed the streams under its last posts.

## Fix

Only a topic's own `Close` takes its count. The node waits for topics that are closing too, and reports what none has.

## Test

`TestATopicAndItsNodeThatCloseTogetherEachWaitAndReport`.

## Cost

None. Both calls can report the same post.
