package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"log"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/bench/internal/rig"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/shaper"
	"github.com/larkcast/larkcast/internal/service/daemon"
)

const (
	// The nodes start within joining, and are watched from idle on. The posts begin at start, and have drain to arrive.
	joining, idle, start, drain = 5 * time.Second, 14 * time.Second, 20 * time.Second, 5 * time.Second
	// Delays are counted in steps, of which the last is open.
	step, steps = 10 * time.Millisecond, 1000
	// judgeTime is what each call to the judge takes.
	judgeTime = 2 * time.Millisecond
	// After its stamp a message has a byte that is 1 if it is measured, and a checksum of what follows.
	measuredAt, sumAt, restAt = 8, 9, 13
)

// result is what one node prints.
type result struct {
	Posted, Peers int
	Delays        [steps]int
	// Slowest is the longest delay of the messages of each second.
	Slowest []time.Duration
	// Lag is the node's longest wait for a processor, in seconds.
	Lag float64
	// Upload is all that the node sent for streams, on the wire, over the bytes of the messages that it accepted.
	Upload, MoreSends, Cores float64
	ResidentMB               uint64
	Counts                   map[string]uint64
}

func runNode(t *link.Topology, hub int) {
	rig.SleepUntil(joining * time.Duration((rig.Index()-hub+*nodes)%*nodes) / time.Duration(*nodes))
	n, shaped := rig.Start(t, hub)
	rig.Must(n.Subscribe("txs", larkcast.TopicConfig{Judge: judge}))
	end := start + *duration
	var r result
	var parts sync.WaitGroup
	parts.Go(func() { r.Delays, r.Slowest = read(rig.Must(n.Messages("txs")), end+drain) })
	parts.Go(func() { r.Posted = post(n, end) })
	parts.Go(func() {
		for at := start; at < end; at += time.Second {
			rig.SleepUntil(at)
			r.Lag = max(r.Lag, rig.Must(n.Status()).LagSeconds)
		}
	})
	if rig.Index() == hub && *blocks > 0 {
		go publish(n)
	}
	before, _ := watch(shaped, idle, start)
	r.MoreSends, r.Cores = watch(shaped, start, end)
	r.MoreSends, r.ResidentMB, r.Peers = r.MoreSends-before, rig.ResidentMB(), rig.Must(n.Status()).Topics[0].Peers
	parts.Wait()
	status := rig.Must(n.Status())
	r.Upload = float64(status.Traffic.SentBytes["streams"]) / float64(max(1, status.Events["topic_accepted_bytes"]))
	r.Counts = status.Events
	maps.Copy(r.Counts, status.Drops)
	rig.Must(0, json.NewEncoder(os.Stdout).Encode(r))
}

// watch returns the sends a second and the cores that the node uses between two times.
func watch(shaped *shaper.Socket, from, to time.Duration) (sends, cores float64) {
	rig.SleepUntil(from)
	shaped.Take()
	used := daemon.CPUTime()
	rig.SleepUntil(to)
	counts, _ := shaped.Take()
	return float64(counts.Sends) / (to - from).Seconds(), float64(daemon.CPUTime()-used) / float64(to-from)
}

func publish(n *larkcast.Node) {
	for at := idle; ; at += 3 * time.Second {
		rig.SleepUntil(at)
		rig.Must(n.Publish(context.Background(), larkcast.NextSeq, rig.Stamped(*blocks)))
	}
}

func message(measured byte) []byte {
	b := rig.Stamped(*size)
	b[measuredAt] = measured
	binary.BigEndian.PutUint32(b[sumAt:], crc32.ChecksumIEEE(b[restAt:]))
	return b
}

func judge(_ context.Context, batch []larkcast.Message) ([]larkcast.Verdict, error) {
	time.Sleep(judgeTime)
	return make([]larkcast.Verdict, len(batch)), nil
}

// post returns how many measured messages the node has posted.
func post(n *larkcast.Node, end time.Duration) (posted int) {
	rig.SleepUntil(start)
	posters, harmonic := max(1, *nodes/10), 0.0
	for i := range posters {
		harmonic += 1 / float64(i+1)
	}
	if i := rig.Index(); i < posters {
		pause := time.Duration(float64(time.Second) * harmonic * float64(i+1) / *rate)
		for at := start; at < end; at, posted = at+pause, posted+1 {
			rig.SleepUntil(at)
			rig.Must(0, n.Post(context.Background(), "txs", message(1)))
		}
	} else if i < posters+*loud {
		for rig.Now() < end {
			rig.Must(0, n.Post(context.Background(), "txs", message(0)))
		}
	}
	return posted
}

// read ends the run if a message is damaged or comes twice.
func read(stream *larkcast.MessageStream, until time.Duration) (delays [steps]int, slowest []time.Duration) {
	slowest = make([]time.Duration, (*duration-1)/time.Second+1)
	ctx, cancel := context.WithTimeout(context.Background(), until-rig.Now())
	defer cancel()
	seen := map[uint64]bool{}
	for ctx.Err() == nil {
		messages, _, _ := stream.Next(ctx) // the share that came shows what it has missed
		for _, m := range messages {
			id := binary.BigEndian.Uint64(m.ID[:])
			if seen[id] || len(m.Data) != *size || binary.BigEndian.Uint32(m.Data[sumAt:]) != crc32.ChecksumIEEE(m.Data[restAt:]) {
				log.Panicf("message %s is damaged, or has come twice", m.ID)
			}
			if seen[id] = true; m.Data[measuredAt] == 1 {
				sent := rig.StampOf(m.Data)
				took, second := rig.Now()-sent, min(int((sent-start)/time.Second), len(slowest)-1)
				delays[min(took/step, steps-1)]++
				slowest[second] = max(slowest[second], took)
			}
		}
	}
	return delays, slowest
}
