package check_test

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// In a world the producer has three buckets and sends 4 block sizes. So does node 4, which is handed
// the two buckets from depth 1.
func TestNoFlooding(t *testing.T) {
	spread := func(w *world) { // three more relays keep the mean down
		for _, node := range []int{2, 3, 6} {
			w.nodes[node].Hand(0, w.headers[1].Ref(), 2)
		}
	}
	tell(t, []story{
		{"the relays average exactly 5", func(w *world) { w.send(4, 1, wire.Repair, 2) }, nil},
		{"or more, through repair", func(w *world) { w.send(4, 1, wire.Repair, 2.01) }, breaks(check.RelayMean)},
		{"whatever the sender calls it", func(w *world) { w.send(4, 1, wire.CatchUp, 2.01) }, breaks(check.RelayMean)},
		{"but not to a node that was away", func(w *world) {
			w.suffer(fault(scenario.Partition, -sec, sec+ms, asker))
			w.send(4, 1, wire.Repair, 2.01)
		}, nil},
		{"which the whole run still counts", func(w *world) {
			w.suffer(fault(scenario.Partition, -sec, sec+ms, asker))
			w.send(4, 1, wire.CatchUp, 300)
		}, breaks(check.RunMean)},
		{"so few could relay that one copy each exceeds the mean", func(w *world) { w.fewRelays(true) }, nil},
		{"but a NAT that can be punched is no excuse", func(w *world) { w.fewRelays(false) }, breaks(check.RelayMean)},
		{"subtrees without other nodes do not thin out the mean", func(w *world) {
			w.send(4, 1, wire.Repair, 2.01)
			w.nodes[6].Hand(0, w.headers[1].Ref(), 3)
		}, breaks(check.RelayMean)},
		{"a relay pushes beta for each bucket, plus repair", func(w *world) {
			spread(w)
			w.send(4, 1, wire.Live, 2)
			w.send(4, 1, wire.CatchUp, 5)
		}, nil},
		{"or more", func(w *world) {
			spread(w)
			w.send(4, 1, wire.Live, 2.01)
		}, breaks(check.RelayBound)},
		{"a bucket whose nodes have not started is empty", func(w *world) {
			w.plan.Nodes[5].Joiner = true
		}, breaks(check.RelayBound)},
		{"the producer pushes beta for each bucket", func(w *world) {
			spread(w)
			w.send(producer, 1, wire.Live, 5)
		}, nil},
		{"or more", func(w *world) {
			spread(w)
			w.send(producer, 1, wire.Live, 5.01)
		}, breaks(check.ProducerBound)},
		{"unless it had lost the block, and was given it again", func(w *world) {
			w.suffer(fault(plan.LostFile, 30*sec, 0, producer))
			w.send(producer, 1, wire.Live, 5.01)
			w.nodes[producer].Republished(0)
		}, nil},
		{"a node that was handed nothing repairs", func(w *world) { w.send(5, 1, wire.Repair, 1) }, nil},
		{"or pushes", func(w *world) { w.send(5, 1, wire.Live, 0.01) }, breaks(check.UnhandedPush)},
		{"a dishonest node is not judged", func(w *world) {
			w.suffer(fault(scenario.Corrupt, 0, 0, 5))
			w.send(5, 1, wire.Live, 100)
		}, nil},
		{"a small block counts as 64 KB", func(w *world) {
			spread(w)
			w.plan.Slots[0].Size = 1
			w.nodes[4].Hand(0, w.headers[1].Ref(), 0) // it sends 6.25 times 64 KB, of 9
		}, nil},
		{"and as no more", func(w *world) { w.plan.Slots[0].Size = 1 }, breaks(check.RelayMean, check.RelayBound)},
	})
}

// Node 5 joins at 20 s, and fills one of node 4's two buckets. Node 4 has pushed 4 block sizes of block 1 in all.
func TestBucketsAreCountedWhenANodeLastTakesOnABlock(t *testing.T) {
	again := func(node int, at time.Duration, more float64) func(*world) {
		return func(w *world) {
			w.plan.Nodes[5].Joiner = true
			w.suffer(fault(scenario.Join, 20*sec, 0, 5))
			w.delay(1, 5, 21*sec)
			for _, h := range w.headers[2:] {
				delete(w.nodes[4].Traffic.Blocks, h.Ref())
			}
			w.nodes[2].Hand(0, w.headers[1].Ref(), 2) // keeps the mean down
			w.nodes[node].Hand(at, w.headers[1].Ref(), 1)
			w.send(4, 1, wire.Live, more)
		}
	}
	tell(t, []story{
		{"it is handed the block again once the joiner is there", again(4, 20*sec, 2), nil},
		{"which allows beta more, and not a byte beyond", again(4, 20*sec, 2.01), breaks(check.RelayBound)},
		{"it is handed the block just before", again(4, 20*sec-ms, 0), breaks(check.RelayBound)},
		{"only another node is handed it again", again(6, 20*sec, 0), breaks(check.RelayBound)},
		{"it is then handed only a subtree without the joiner", func(w *world) {
			again(6, 20*sec, 0)(w)
			w.nodes[4].Hand(20*sec, w.headers[1].Ref(), 3)
		}, breaks(check.RelayBound)},
	})
}

func (w *world) fewRelays(hard bool) {
	w.hideAllBut(bootstrap)
	for i := range w.plan.Nodes {
		w.plan.Nodes[i].HardNAT = hard
	}
	w.send(4, 1, wire.Repair, 3)
}

func TestWithBetaOneTheBoundCountsPayload(t *testing.T) {
	for wireBytes, rules := range map[float64][]check.Rule{2.2: nil, 2.3: {check.RelayBound}} {
		w := newWorld(t)
		w.plan.Beta, w.nodes[producer].Traffic, w.nodes[4].Traffic = 1, link.Counts{}, link.Counts{}
		w.send(4, 1, wire.Live, wireBytes)
		w.expect(rules...)
	}
}

// deliverAfterRestart has node 5 start again at 12 s, and get some votes only then.
func (w *world) deliverAfterRestart(ids ...int) {
	w.suffer(append(w.plan.Faults, fault(scenario.Kill, 11*sec, sec, 5))...)
	for _, id := range ids {
		w.loseVotes(5, id, id+1)
		w.deliver(5, 14*sec, &w.plan.Nodes[voter].Key, w.schedule.Payload(id))
	}
}

// deliverAfterStartThatFollows has node 5 start a while after a vote is cast, and deliver it.
func (w *world) deliverAfterStartThatFollows(by time.Duration) {
	const id = 2999
	w.suffer(fault(scenario.Kill, w.schedule.Vote(id).At+by-sec, sec, 5))
	w.loseVotes(5, id, id+1)
	w.deliver(5, 14*sec, &w.plan.Nodes[voter].Key, w.schedule.Payload(id))
}

// A world has 3,000 votes, each due at 7 nodes.
func TestVotes(t *testing.T) {
	key := func(w *world, node int) *plan.Node { return &w.plan.Nodes[node] }
	tell(t, []story{
		{"repeated", func(w *world) { w.deliver(5, sec, &key(w, voter).Key, w.schedule.Payload(7)) }, breaks(check.VoteRepeated)},
		{"altered", func(w *world) {
			data := w.schedule.Payload(7)
			data[63]++
			w.deliver(5, sec, &key(w, voter).Key, data)
		}, breaks(check.VoteForged)},
		{"under another's name", func(w *world) { w.deliver(5, sec, &key(w, 6).Key, w.schedule.Payload(7)) }, breaks(check.VoteForged)},
		{"under two IDs", func(w *world) { w.nodes[5].Votes.Names[1].ID++ }, breaks(check.VoteRenamed)},
		{"two under one", func(w *world) {
			for _, n := range w.nodes {
				n.Votes.Names[1].ID = n.Votes.Names[0].ID
			}
		}, breaks(check.VoteRenamed)},
		{"lost in a quick restart", func(w *world) {
			w.suffer(fault(scenario.Kill, 7*sec, sec, 5))
			w.loseVotes(5, 1800, 1801)
		}, breaks(check.WindowLost)},
		{"and found in the window", func(w *world) {
			w.suffer(fault(scenario.Kill, 7*sec, sec, 5))
			w.loseVotes(5, 1800, 1801)
			w.nodes[5].GotOldVote(9*sec, &key(w, voter).Key, w.schedule.Payload(1800), new(ident.Hash))
		}, nil},
		{"from before the node's start", func(w *world) {
			w.suffer(fault(scenario.Kill, 12*sec, sec, 5))
			w.loseVotes(5, 7, 8)
			w.deliver(5, 14*sec, &key(w, voter).Key, w.schedule.Payload(7))
		}, breaks(check.VoteStale)},
		{"from just before it", func(w *world) { w.deliverAfterRestart(2999) }, breaks(check.VoteStale)},
		{"cast so shortly before it that its time is rounded up to the start", func(w *world) { w.deliverAfterStartThatFollows(7 * time.Microsecond) }, nil},
		{"but no earlier", func(w *world) { w.deliverAfterStartThatFollows(7*time.Microsecond + 1) }, breaks(check.VoteStale)},
		{"at a node whose clock was ahead", func(w *world) {
			w.plan.Faults = []plan.Fault{{Kind: plan.ClockJump, At: 10 * sec, For: 3 * sec, Nodes: []int{5}, Offset: 3600 * sec}}
			w.deliverAfterRestart(2999)
		}, breaks(check.VoteStale)},
		{"but not behind", func(w *world) {
			w.plan.Faults = []plan.Fault{{Kind: plan.ClockJump, At: 10 * sec, For: 3 * sec, Nodes: []int{5}, Offset: -sec}}
			w.deliverAfterRestart(2999)
		}, nil},
		{"scheduled before it, by a lab that cast it late", func(w *world) {
			w.deliverAfterRestart(7)
			w.nodes[voter].Cast(12*sec, w.schedule.Vote(7), true)
		}, nil},
		{"but not so late", func(w *world) {
			w.deliverAfterRestart(7)
			w.nodes[voter].Cast(12*sec-ms, w.schedule.Vote(7), true)
		}, breaks(check.VoteStale)},
		{"many that were cast late do not hide one that was not", func(w *world) {
			ids := make([]int, 100)
			for i := range ids {
				ids[i] = i
			}
			w.deliverAfterRestart(ids...)
			for _, id := range ids[:99] {
				w.nodes[voter].Cast(13*sec, w.schedule.Vote(id), true)
			}
		}, breaks(check.VoteStale)},
		{"from before it, on a real machine", func(w *world) {
			w.apart()
			w.deliverAfterRestart(2975) // of 11.9 s
		}, breaks(check.VoteStale)},
		{"whose clock is so far ahead that it signed a later time", func(w *world) {
			w.apart()
			w.deliverAfterRestart(2975)
			w.record.Hosts[voter].ClockOffset = 100 * ms
		}, nil},
		{"one pair in a thousand is lost", func(w *world) { w.loseVotes(5, 0, 21) }, nil},
		{"or more", func(w *world) { w.loseVotes(5, 0, 22) }, breaks(check.VotesLost)},
		{"a lost vote is in no report", func(w *world) {
			w.loseVotes(5, 0, 3)
			w.nodes[5].Votes.Missed[0].From += sec
		}, breaks(check.VoteUntold)},
		{"a report counts too few", func(w *world) {
			w.loseVotes(5, 0, 3)
			w.nodes[5].Votes.Missed[0].Count--
		}, breaks(check.VoteUntold)},
		{"or says that it cannot count them", func(w *world) {
			w.loseVotes(5, 0, 3)
			w.nodes[5].Votes.Missed[0].Count = 0
		}, nil},
		{"an exact count is right", func(w *world) {
			w.loseVotes(5, 0, 3)
			w.nodes[5].Votes.Missed[0].Exact = true
		}, nil},
		{"or too high", func(w *world) {
			w.loseVotes(5, 0, 3)
			w.nodes[5].Votes.Missed[0].Exact, w.nodes[5].Votes.Missed[0].Count = true, 4
		}, breaks(check.VoteMisreported)},
		{"a vote is marked late within its window", func(w *world) { w.nodes[5].Votes.FalselyLate++ }, breaks(check.VoteMisreported)},
		{"a lost vote is in no counter", func(w *world) {
			w.loseVotes(5, 0, 3)
			w.nodes[5].Counters["drop_vote_never_came"]--
		}, breaks(check.VoteUncounted)},
		{"but one that was regained is", func(w *world) {
			w.loseVotes(5, 0, 3)
			w.nodes[5].Counters["votes_regained"]++
		}, breaks(check.VoteUncounted)},
		{"unless that one was from before a start", func(w *world) {
			w.loseVotes(5, 0, 3)
			w.nodes[5].AddCounters(map[env.Counter]uint64{"votes_regained": 1, "drop_vote_before_start": 1})
		}, nil},
		{"though it was cast 2 s late", func(w *world) {
			w.loseVotes(5, 0, 1)
			clear(w.nodes[5].Counters)
			w.nodes[voter].Cast(2*sec, w.schedule.Vote(0), true)
		}, breaks(check.VoteUncounted)},
		{"though its voter answered much later", func(w *world) {
			w.loseVotes(5, 0, 1)
			clear(w.nodes[5].Counters)
			w.nodes[voter].Cast(w.plan.End-7*sec, w.schedule.Vote(0), true)
		}, breaks(check.VoteUncounted)},
		{"though the lab cast it just in time to be counted", func(w *world) {
			w.loseVotes(5, 0, 1)
			clear(w.nodes[5].Counters)
			w.nodes[voter].Called(w.plan.End-8*sec-2*ms, w.schedule.Vote(0))
			w.nodes[voter].Cast(w.plan.End-8*sec-ms, w.schedule.Vote(0), true)
		}, breaks(check.VoteUncounted)},
		{"because the lab cast it too late to be counted", func(w *world) {
			w.loseVotes(5, 0, 1)
			clear(w.nodes[5].Counters)
			w.nodes[voter].Called(w.plan.End-7*sec, w.schedule.Vote(0))
			w.nodes[voter].Cast(w.plan.End-7*sec, w.schedule.Vote(0), true)
		}, nil},
		{"or only in its voter's", func(w *world) {
			w.loseVotes(5, 0, 1)
			clear(w.nodes[5].Counters)
			w.nodes[voter].AddCounters(map[env.Counter]uint64{"drop_vote_not_spread": 1})
		}, nil},
		{"one node loses over 1%", func(w *world) { w.loseVotes(5, 0, 31) }, breaks(check.VotesLost, check.UnluckyNode)},
		{"none reach a joiner that nobody has heard of", func(w *world) {
			w.joinApart()
			w.loseVotes(7, 0, 1000)
		}, nil},
		{"as one node has", func(w *world) {
			w.joinApart(6)
			w.loseVotes(7, 0, 1000)
		}, breaks(check.VotesLost, check.UnluckyNode)},
		{"a voter behind NAT that then loses its disk is no excuse, since others have its votes", func(w *world) {
			w.plan.Nodes[voter].NAT = true
			w.suffer(wipe(scenario.Empty, 12*sec, sec, voter))
			w.holds(voter, 14*sec, 1, 2, 3, 4)
			w.loseVotes(5, 2000, 2500)
		}, breaks(check.VotesLost, check.UnluckyNode)},
		{"none cross a partition", func(w *world) {
			w.suffer(fault(scenario.Partition, 11*sec, 5*sec, 5))
			w.loseVotes(5, 250, 3000)
		}, nil},
		{"votes die with their voter", func(w *world) {
			w.suffer(fault(scenario.Kill, 12*sec, 0, voter))
			for i := range w.nodes {
				w.loseVotes(i, 2900, 3000)
			}
		}, nil},
		{"but those that got out are owed to all", func(w *world) {
			w.suffer(fault(scenario.Kill, 12*sec, 0, voter))
			w.loseVotes(5, 2900, 3000)
		}, breaks(check.VotesLost, check.UnluckyNode)},
	})
}

func near(t *testing.T, name string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 1e-9 {
		t.Errorf("%s is %v, want %v", name, got, want)
	}
}

func TestFigures(t *testing.T) {
	w := newWorld(t)
	w.send(5, 2, wire.Repair, 0.8)
	w.delay(4, 7, 11*sec)
	w.loseVotes(5, 0, 3)
	w.nodes[5].Traffic.Sent.Wire[wire.Votes] = 8 * 3000 * 128
	r := w.expect()
	if r.Nodes != 8 || r.Blocks != 4 || r.Samples != 28 || r.Missed != 0 || r.Latency.SlowNodes != 1 ||
		r.Publishes != (check.Publishes{Offered: 4, Accepted: 4, Confirmed: 4}) {
		t.Errorf("counts: %+v", r)
	}
	near(t, "p50", float64(r.Latency.P50), 0.4)
	near(t, "p95", float64(r.Latency.P95), 0.7)
	near(t, "p99", float64(r.Latency.P99), 2)
	near(t, "the worst block", float64(r.Latency.WorstBlockP95), 2)
	near(t, "delivery", float64(r.Latency.DeliveryP95), 0.71)
	near(t, "the floor", float64(r.Latency.FloorP95), 0.020+0.010)
	near(t, "mean upload", r.Upload.Mean, (4*8+0.8)/(4*8))
	near(t, "repair", r.Upload.RepairMean, 0.8/(4*8))
	near(t, "the relays' mean", r.Upload.RelayMeanWorstBlock, 4)
	near(t, "the busiest relay", r.Upload.MaxRelay, 4)
	near(t, "votes delivered", r.Votes.Delivered, 1-3.0/21000)
	near(t, "votes at the worst node", r.Votes.WorstNode, 0.999)
	near(t, "vote p95", float64(r.Votes.P95), 0.051)
	near(t, "vote upload", r.Votes.Upload, 1)
}

func TestTheDeadAndTheNewlyStartedGiveNoSamples(t *testing.T) {
	w := newWorld(t)
	w.suffer(fault(scenario.Kill, 14*sec, 0, 6), fault(scenario.Kill, sec, sec, 7), fault(scenario.Kill, -sec, 0, 5))
	w.lose(1, 5)
	r := w.expect()
	if want := 4*4 + 2 + 1; r.Samples != want { // node 6 gives blocks 1 and 2, node 7 block 4
		t.Errorf("%d samples, want %d", r.Samples, want)
	}
	near(t, "mean upload, which the dead must not thin out", r.Upload.Mean, 8.0/7)
}

func TestABlockThatNeverArrivesIsNull(t *testing.T) {
	w := newWorld(t)
	w.lose(4, 6, 7)
	text, err := json.Marshal(w.expect(check.Lacking, check.ReadyBehind))
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`"missed":2`, `"p95":null`, `"worst_block_p95":null`, `{"promise":2,`} {
		if !strings.Contains(string(text), want) {
			t.Errorf("no %s in %s", want, text)
		}
	}
}

func TestARecordOfAnotherPlanIsRefused(t *testing.T) {
	w := newWorld(t)
	w.expect()
	w.plan.Slots = w.plan.Slots[:2]
	if _, err := check.Run(w.plan, &w.record); err == nil {
		t.Error("publishes outside the plan were judged")
	}
	w.record.Nodes = w.record.Nodes[:7]
	if _, err := check.Run(w.plan, &w.record); err == nil {
		t.Error("a record without one of the nodes was judged")
	}
}
