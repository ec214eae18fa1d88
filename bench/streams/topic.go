package main

import (
	"context"
	"sync/atomic"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/bench/internal/rig"
)

// useTopic is the part of a node that makes the loads. At the topic's limit all subscribe, and two post as fast as they may.
// In a flood all post to the home node alone, small messages and the largest, and every other one also keeps opening links and sending zeros.
func useTopic(ctx context.Context, n *larkcast.Node, load int) {
	topic, flooding := loads[load].name, load == topicFlood
	if flooding && rig.Index()%2 == 0 {
		go use(ctx, n, rig.Key(home), "larkcast.topic."+topic)
	}
	if flooding {
		go post(ctx, n, topic, larkcast.MaxMessageSize, new(atomic.Int64))
	} else {
		defer rig.Must(n.Subscribe(topic, larkcast.TopicConfig{})).Close()
	}
	if flooding || rig.Index() == far || rig.Index() == home+1 {
		go post(ctx, n, topic, 1000, new(atomic.Int64))
	}
	<-ctx.Done()
}

func post(ctx context.Context, n *larkcast.Node, topic string, size int, total *atomic.Int64) {
	for ctx.Err() == nil && n.Post(ctx, topic, rig.Stamped(size)) == nil {
		total.Add(int64(size))
	}
}

// joinTopic is the home node's part. In a flood it rejects half of the messages.
// In each load's second half it posts as fast as it may too.
func joinTopic(ctx context.Context, n *larkcast.Node, load int, in, out *atomic.Int64) {
	topic, flooding := loads[load].name, load == topicFlood
	defer rig.Must(n.Subscribe(topic, larkcast.TopicConfig{Judge: func(_ context.Context, batch []larkcast.Message) ([]larkcast.Verdict, error) {
		verdicts := make([]larkcast.Verdict, len(batch))
		for i, m := range batch {
			if flooding {
				verdicts[i] = larkcast.Verdict(m.ID[0] % 2)
			}
			in.Add(int64(len(m.Data)))
		}
		return verdicts, nil
	}})).Close()
	rig.SleepUntil((start(load) + start(load+1)) / 2)
	post(ctx, n, topic, 1000, out)
}
