package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/bench/internal/rig"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/service/daemon"
)

// With -topics the posting has three phases of -duration each: calm, then with changing subscriptions, and then with kills too.
// Topic i has 1/(i+1) of the first one's traffic. Every node posts, and a tenth of its posts go to a topic that it does not read.
var (
	topicCount = flag.Int("topics", 0, "how many topics there are, in place of one that all nodes read")
	reads      = flag.Int("reads", 8, "with -topics: how many each node reads")
	changes    = flag.Duration("changes", 20*time.Second, "with -topics: the mean pause after which a node swaps one for another")
	killed     = flag.Float64("killed", 0.1, "with -topics: the share of the nodes that die without a word")
)

var phases = []string{"calm", "changes", "kills"}

// diary is what one node prints.
type diary struct {
	Subscriptions []*subscription
	Posts         []posting
	Ended         time.Duration
	// Costs has the node's figures at the end of each phase that it has lived through.
	Costs  []map[string]float64
	Counts map[string]uint64
}

type subscription struct {
	Topic           int
	From, First, To time.Duration
	// Came has each message's time of arrival, by its ID.
	Came map[uint64]time.Duration
	stop func() error
}

type posting struct {
	Topic   int
	ID      uint64
	At      time.Duration // of the call
	Refused bool
}

// member is a node among many topics.
type member struct {
	*larkcast.Node
	mu sync.Mutex
	diary
	reading map[int]*subscription
	outside int // the topic on which it only posts
}

func topicName(i int) string { return fmt.Sprint("subnet-", i) }

func idOf(data []byte) uint64 { return binary.BigEndian.Uint64(data[restAt:]) }

func runMember(t *link.Topology, hub int) {
	rig.SleepUntil(joining * time.Duration((rig.Index()-hub+*nodes)%*nodes) / time.Duration(*nodes))
	n, _ := rig.Start(t, hub)
	m := &member{Node: n, reading: map[int]*subscription{}}
	for range *reads {
		m.subscribe(m.unread())
	}
	m.outside = m.unread()
	posted := start + 3**duration
	end := posted + drain
	if (rig.Index()-hub+*nodes)%*nodes >= *nodes-int(*killed*float64(*nodes)) {
		end = posted - *duration + rand.N(*duration/2)
	}
	go m.post(posted)
	go m.change(posted)
	go m.watch()
	rig.SleepUntil(end)
	status := rig.Must(n.Status())
	m.mu.Lock()
	m.Ended, m.Counts = rig.Now(), status.Events
	maps.Copy(m.Counts, status.Drops)
	rig.Must(0, json.NewEncoder(os.Stdout).Encode(m.diary)) // and the process ends with its node running
}

// unread returns a random topic that the node does not read.
func (m *member) unread() int {
	for {
		if topic := rand.N(*topicCount); m.reading[topic] == nil {
			return topic
		}
	}
}

func (m *member) subscribe(topic int) {
	s := &subscription{Topic: topic, From: rig.Now(), Came: map[uint64]time.Duration{}}
	s.stop = rig.Must(m.Subscribe(topicName(topic), larkcast.TopicConfig{Judge: judge})).Close
	stream := rig.Must(m.Messages(topicName(topic)))
	m.reading[topic], m.Subscriptions = s, append(m.Subscriptions, s)
	go func() {
		for messages, _, err := stream.Next(context.Background()); err == nil; messages, _, err = stream.Next(context.Background()) {
			m.mu.Lock()
			for _, got := range messages {
				if len(got.Data) != *size || s.Came[idOf(got.Data)] != 0 || got.Data[measuredAt] != byte(topic) ||
					binary.BigEndian.Uint32(got.Data[sumAt:]) != crc32.ChecksumIEEE(got.Data[restAt:]) {
					log.Panicf("message %s is damaged, is of another topic, or has come twice", got.ID)
				}
				if s.Came[idOf(got.Data)] = rig.Now(); s.First == 0 {
					s.First = rig.Now()
				}
			}
			m.mu.Unlock()
		}
	}()
}

func exponential(mean time.Duration) time.Duration {
	return time.Duration(rand.ExpFloat64() * float64(mean))
}

func (m *member) change(until time.Duration) {
	for at := start + *duration + exponential(*changes); at < until; at += exponential(*changes) {
		rig.SleepUntil(at)
		m.mu.Lock()
		old := m.reading[slices.Collect(maps.Keys(m.reading))[rand.N(len(m.reading))]]
		m.subscribe(m.unread())
		delete(m.reading, old.Topic)
		old.To, m.outside = rig.Now(), m.unread()
		m.mu.Unlock()
		_ = old.stop() // the posts that it loses show as missed
	}
}

// post draws a topic by its weight at so high a rate that the draws which fall on the node's own give its share.
func (m *member) post(until time.Duration) {
	const outsideShare = 0.1
	sums := make([]float64, *topicCount+1)
	for i := range *topicCount {
		sums[i+1] = sums[i] + 1/float64(i+1)
	}
	each := time.Duration(float64(time.Second) * float64(*nodes) / *rate)
	send := func(topic int) {
		data := message(byte(topic))
		p := posting{Topic: topic, ID: idOf(data), At: rig.Now()}
		p.Refused = m.Post(context.Background(), topicName(topic), data) != nil
		m.mu.Lock()
		defer m.mu.Unlock()
		m.Posts = append(m.Posts, p)
	}
	const every = 100 * time.Millisecond
	inside := time.Duration(float64(each) / (1 - outsideShare) * float64(*reads) / float64(*topicCount))
	outside := time.Duration(float64(each) / outsideShare)
	nextInside, nextOutside := start+exponential(inside), start+exponential(outside)
	for at := start + rand.N(every); at < until; at += every {
		rig.SleepUntil(at)
		m.mu.Lock()
		for ; nextInside < at; nextInside += exponential(inside) {
			if topic, _ := slices.BinarySearch(sums[1:], rand.Float64()*sums[*topicCount]); m.reading[topic] != nil {
				go send(topic)
			}
		}
		for ; nextOutside < at; nextOutside += exponential(outside) {
			go send(m.outside)
		}
		m.mu.Unlock()
	}
}

func (m *member) watch() {
	rig.SleepUntil(start)
	for i := range phases {
		used := daemon.CPUTime()
		rig.SleepUntil(start + time.Duration(i+1)**duration)
		s, links := rig.Must(m.Status()), 0
		for _, t := range s.Topics {
			links += t.Peers
		}
		m.mu.Lock()
		m.Costs = append(m.Costs, map[string]float64{
			"links": float64(links), "connections": float64(s.Peers.StreamConnections), "sessions": float64(s.Peers.Connected),
			"% of a core": 100 * float64(daemon.CPUTime()-used) / float64(*duration), "MB": float64(rig.ResidentMB()), "ms of lag": 1000 * s.LagSeconds,
		})
		m.mu.Unlock()
	}
}
