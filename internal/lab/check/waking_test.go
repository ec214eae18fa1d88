package check_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// In these stories node 5 starts at 14 s, and its peers answer 100 ms later.
const started, answered = 14 * sec, started + 100*ms

// restart has node 5 down from 13 s, start with a memory, and be ready at a time.
func (w *world) restart(memory record.Memory, ready time.Duration, more ...plan.Fault) {
	w.suffer(append(more, fault(scenario.Kill, 13*sec, sec, 5))...)
	w.readyAt(5, ready)
	memory.At = started
	w.scripted[5], w.nodes[5].Memories = true, []record.Memory{memory}
}

func stored(nodes ...int) record.Memory { return record.Memory{Self: true, Store: nodes} }

// everyone is a memory of all the other nodes.
var everyone = stored(0, 1, 2, 3, 4, 6, 7)

// answer gives node 5 answers that name the blocks up to one.
func (w *world) answer(at time.Duration, ready bool, through uint64, from ...int) {
	for _, peer := range from {
		w.nodes[5].Exchanges = append(w.nodes[5].Exchanges, record.Exchange{
			Arrived: record.Arrived{At: at, From: peer}, Began: at - 50*ms, Ready: ready,
			Heads: []record.Head{{Producer: wire.ProducerOf(w.headers[1].Producer), Base: 1, Through: through, Top: through}},
		})
	}
}

func (w *world) refer(at time.Duration, node int) {
	w.nodes[5].Referrals = append(w.nodes[5].Referrals, record.Referral{Arrived: record.Arrived{At: at, From: bootstrap}, Node: node})
}

func TestOnlyAQuorumMakesANodeReady(t *testing.T) {
	early := breaks(check.ReadyEarly)
	heard := func(memory record.Memory, ready bool, from ...int) func(*world) {
		return func(w *world) {
			w.restart(memory, 20*sec)
			w.answer(answered, ready, 4, from...)
		}
	}
	with := func(change, spoil func(*world)) func(*world) { return func(w *world) { change(w); spoil(w) } }
	twoConfirmations := func(w *world) {
		w.plan.Beta = 2
		for _, n := range w.nodes {
			n.Traffic.Blocks = nil
		}
	}
	seeds := func(nodes ...int) func(*world) {
		return func(w *world) {
			w.plan.Nodes[bootstrap].Bootstrap = false
			for _, i := range nodes {
				w.plan.Nodes[i].Bootstrap = true
			}
		}
	}
	listing := func(nodes ...int) func(*world) { return func(w *world) { w.plan.Trust(nodes...) } }
	tell(t, []story{
		{"three of five listed nodes", with(listing(0, 1, 2, 3, 4), heard(everyone, false, 0, 1, 2)), nil},
		{"two of them, and one that is not listed", with(listing(0, 1, 2, 3, 4), heard(everyone, false, 0, 1, 6)), early},
		{"one of them three times", with(listing(0, 1, 2, 3, 4), heard(everyone, false, 0, 0, 0)), early},
		{"two of four, and the node is a third", with(listing(0, 1, 2, 5), heard(everyone, false, 0, 1)), nil},
		{"two of four, and it is not listed", with(listing(0, 1, 2, 3), heard(everyone, false, 0, 1)), early},
		{"an unlisted one, and it alone is listed, and has not confirmed the first block", with(listing(5), heard(everyone, false, 0)), breaks(check.EarlyConfirmation, check.ReadyEarly)},
		{"three ready peers", heard(everyone, true, 0, 1, 2), nil},
		{"two", heard(everyone, true, 0, 1), early},
		{"two, where a block needs two confirmations", with(twoConfirmations, heard(everyone, true, 0, 1)), nil},
		{"one peer three times", heard(everyone, true, 0, 0, 0), early},
		{"three, of which two share a subnet", with(heard(everyone, true, 0, 1, 2), func(w *world) {
			w.nodes[5].Exchanges[0].Subnet = netip.MustParsePrefix("203.0.113.0/24")
			w.nodes[5].Exchanges[1].Subnet = w.nodes[5].Exchanges[0].Subnet
		}), early},
		{"three, of which one was asked before the start", with(heard(everyone, true, 0, 1, 2), func(w *world) { w.nodes[5].Exchanges[0].Began = started - 1 }), early},
		{"five of the eight that it remembers, itself included", heard(everyone, false, 0, 1, 2, 3), nil},
		{"four", heard(everyone, false, 0, 1, 2), early},
		{"two of three, itself included", heard(stored(0, 1), false, 0), nil},
		{"which it may not be behind NAT", with(func(w *world) { w.plan.Nodes[5].NAT = true }, heard(stored(0, 1), false, 0)), early},
		{"most of the peers file, with no store", heard(record.Memory{File: []int{1, 3, 4}}, false, 3, 4), nil},
		{"or with one that names others", heard(record.Memory{Store: []int{0, 1}, File: []int{1, 3, 4}}, false, 3, 4), early},
		{"with no memory, the bootstrap node", heard(stored(), false, bootstrap), nil},
		{"or another", heard(stored(), false, 0), early},
		{"the bootstrap node is not enough with a peers file", heard(record.Memory{File: everyone.Store}, false, bootstrap), early},
		{"nor are half of the bootstrap nodes", with(seeds(2, 3), heard(stored(), false, 2)), early},
		{"its own address counts as answered", with(seeds(2, 3, 5), heard(stored(), false, 2)), nil},
		{"the only bootstrap node, with one answer", with(seeds(5), heard(stored(), false, 0)), nil},
		{"with none", with(seeds(5), heard(stored(), false)), early},
		{"with none, at its operator's command", with(heard(everyone, false), func(w *world) { w.nodes[5].ForcedReady(20 * sec) }), nil},
		{"a pause of 3 s needs none", func(w *world) { w.suffer(fault(scenario.Pause, 13*sec, 3*sec, 5)); w.scripted[5] = true }, nil},
		{"a longer one does", func(w *world) { w.suffer(fault(scenario.Pause, 13*sec, 3*sec+ms, 5)); w.scripted[5] = true }, early},
	})
}

func TestTheOtherPeersHaveFiveSeconds(t *testing.T) {
	early := breaks(check.ReadyEarly)
	readyAt := func(at time.Duration, memory record.Memory, then func(*world)) func(*world) {
		return func(w *world) {
			w.restart(memory, at)
			w.answer(answered, true, 4, 0, 1, 2)
			then(w)
		}
	}
	nothing := func(*world) {}
	tell(t, []story{
		{"all have answered", readyAt(answered, stored(0, 1), nothing), nil},
		{"one has not in 5 s", readyAt(answered+5*sec, stored(0, 1, 3), nothing), nil},
		{"or in less", readyAt(answered+5*sec-1, stored(0, 1, 3), nothing), early},
		{"one whose address it was sent", readyAt(answered, stored(0, 1), func(w *world) { w.refer(answered, 3) }), early},
		{"one that called", readyAt(answered, stored(0, 1), func(w *world) { w.nodes[5].Callers = []record.Arrived{{At: answered, From: 3}} }), early},
		{"one that it heard just before it slept", func(w *world) {
			w.suffer(fault(scenario.Pause, 10*sec, 4*sec, 5))
			w.readyAt(5, answered)
			w.scripted[5] = true
			w.answer(answered, true, 4, 0, 1, 2)
			w.nodes[5].Silences = []record.Silence{{Began: 10 * sec, At: answered, Peers: []record.Arrived{{At: 9 * sec, From: 3}}}}
		}, early},
	})
}

// startWithout is restart for a node that has been down since 8 s, and gets block 4 only at 23 s. Nodes 0, 1 and 2
// answer that they have three blocks.
func (w *world) startWithout(memory record.Memory, ready time.Duration, more ...plan.Fault) {
	w.restart(memory, ready, append(more, fault(scenario.Kill, 8*sec, 6*sec, 5))...)
	w.lose(4, 5)
	w.arrive(5, w.headers[4], 23*sec)
	w.answer(answered, true, 3, 0, 1, 2)
}

func TestWhatAFirstAnswerNamesIsSavedFirst(t *testing.T) {
	early := breaks(check.ReadyEarly)
	// Block 4 is not confirmed at the start, so only node 3's answer makes it owed.
	named := func(ready time.Duration, more ...plan.Fault) func(*world) {
		return func(w *world) {
			w.startWithout(stored(0, 1, 3), ready, more...)
			w.nodes[producer].Publishes[3].ConfirmedAt = 15 * sec
			w.answer(answered, false, 4, 3)
		}
	}
	then := func(spoil, change func(*world)) func(*world) { return func(w *world) { spoil(w); change(w) } }
	cutOff := fault(scenario.Partition, 15*sec, 0, 3)
	tell(t, []story{
		{"it is saved", named(23 * sec), nil},
		{"it is not", named(22 * sec), early},
		{"a full disk is no excuse", named(22*sec, fault(plan.FullDisk, 13*sec, 9*sec, 5)), early},
		{"its holder is cut off, and has had 5 s", named(answered+5*sec, cutOff), nil},
		{"or less", named(answered+5*sec-1, cutOff), early},
		{"a second holder that is cut off does not begin the 5 s anew", then(named(answered+5*sec, fault(scenario.Partition, 16*sec, 0, 3, 4)), func(w *world) { w.answer(15*sec, false, 4, 4) }), nil},
		{"one that can serve it is waited for", then(named(answered+5*sec, cutOff), func(w *world) { w.answer(19*sec, false, 4, 4) }), early},
		{"its holder is corrupt", named(15*sec, fault(scenario.Corrupt, 13*sec, 0, 3)), nil},
		{"its holder has no body to supply", then(named(15*sec, fault(plan.BitRot, 13*sec, 0, 3)), func(w *world) { w.holds(3, 13*sec, 1, 2, 3) }), nil},
		{"only a later answer names it", then(named(22*sec), func(w *world) {
			w.nodes[5].Exchanges[3].Heads = nil
			w.answer(15*sec, true, 4, 3)
		}), nil},
	})
}

// Node 3 alone has block 4, and names it, though it does not list the producer. Node 5 is ready once it has saved it.
func TestAStartHasTheTimeToFetchFromAHolderThatDoesNotListTheProducer(t *testing.T) {
	others := []int{0, 1, 2, 4, 6, 7}
	fetch := func(bytes int, named uint64, sentTo int) func(*world) {
		return func(w *world) {
			w.startWithout(everyone, 35*sec, fault(plan.Unlist, 13*sec, 0, 3), fault(plan.BitRot, 13*sec, 0, others...))
			w.plan.Slots[3].Size = bytes
			for _, i := range others {
				w.holds(i, 13*sec, 1, 2, 3)
				w.nodes[i].Saved(36*sec, w.headers[4])
			}
			w.answer(answered, true, named, 3)
			w.lose(4, 5)
			w.arrive(5, w.headers[4], 35*sec)
			var sent link.Counts
			sent.Serve(w.headers[4].Ref(), sentTo, int64(bytes))
			w.nodes[3].AddTraffic(sent, true)
		}
	}
	tell(t, []story{
		{"the links need that long", fetch(64<<20, 4, 5), nil},
		{"they do not", fetch(size, 4, 5), breaks(check.ReadyLate)},
		{"the block was not named", fetch(64<<20, 3, 5), breaks(check.ReadyLate)},
		{"the holder sent it nothing", fetch(64<<20, 4, 6), breaks(check.ReadyLate)},
	})
}

func TestOnlyItsTopTellsWhichVersionAPeerHolds(t *testing.T) {
	// Block 4 rots everywhere but on node 3, which is cut off. The others replace it at 35 s. Node 5 then restarts, and node 3 answers it.
	answerWithTop := func(top uint64) func(*world) {
		return func(w *world) {
			w.plan.Nodes[3].NAT = true
			w.replace(0, 1, 2, 4, 5, 6, 7)
			w.record.Outside = []plan.Fault{fault(scenario.Partition, 19*sec, 17*sec, 3)}
			w.suffer(fault(scenario.Kill, 36*sec, sec, 5))
			w.scripted[5] = true
			w.nodes[5].Inventories = append(w.nodes[5].Inventories, record.Inventory{At: 37 * sec})
			for _, s := range w.nodes[5].Saves {
				if s.Block != record.BlockOf(w.headers[4]) {
					w.nodes[5].Inventories[1].Blocks = append(w.nodes[5].Inventories[1].Blocks, s.Block)
				}
			}
			w.read(5, 30*sec, 4, record.Fetching)
			w.answer(38*sec, true, 4, 3, 1, 2)
			w.nodes[5].Exchanges[0].Heads[0].Top = top
			w.nodes[5].Ready(38*sec, true)
		}
	}
	tell(t, []story{{"a rival below the top", answerWithTop(5), nil}, {"at the top", answerWithTop(4), breaks(check.ReadyEarly)}})
}

func TestOnlyALargeBacklogOfOneOfSeveralProducersIsSpared(t *testing.T) {
	backlog := func(bytes int, several bool) func(*world) {
		return func(w *world) {
			w.startWithout(everyone, 20*sec)
			w.plan.Slots[3].Size = bytes
			if several {
				w.addProducer()
			}
		}
	}
	tell(t, []story{
		{"over 256 MiB", backlog(256<<20+1, true), nil},
		{"256 MiB", backlog(256<<20, true), breaks(check.ReadyEarly)},
		{"of the only producer", backlog(256<<20+1, false), breaks(check.ReadyEarly)},
	})
}

// startUnaware has node 5 be ready at 20 s without the confirmed block 4. The nodes that it knows get that only at 19 s.
func (w *world) startUnaware(more ...plan.Fault) {
	w.startWithout(stored(1, 2), 20*sec, more...)
	w.nodes[5].Exchanges = w.nodes[5].Exchanges[1:]
	w.nodes[producer].Publishes[3].ConfirmedAt = 10 * sec
	w.delay(4, 1, 19*sec)
	w.delay(4, 2, 19*sec)
}

func TestAConfirmedBlockMayBeLackingOnlyIfTheNodeCouldNotKnow(t *testing.T) {
	w := newWorld(t)
	w.startUnaware()
	if tally := w.expect().Excused[check.Starts]; tally.Cases != 1 || tally.Shares[check.CouldNotKnow] != 1 {
		t.Errorf("the starts are %+v", tally)
	}
	early := breaks(check.ReadyEarly)
	from3 := func(at time.Duration) record.Arrived { return record.Arrived{At: at, From: 3} }
	mention := func(at time.Duration) func(*world) {
		return func(w *world) {
			w.startUnaware()
			w.nodes[5].Mentions = []record.Mention{{Arrived: from3(at), Ref: w.headers[4].Ref()}}
		}
	}
	tell(t, []story{
		{"it had no quorum", func(w *world) { w.startUnaware(); w.nodes[5].Exchanges = nil }, early},
		{"it remembered a holder", func(w *world) { w.startUnaware(); w.nodes[5].Memories[0].File = []int{3} }, early},
		{"that was cut off for a moment of its wait", func(w *world) {
			w.startUnaware(fault(scenario.Partition, 15*sec, ms, 3))
			w.nodes[5].Memories[0].File = []int{3}
		}, nil},
		{"that is behind NAT", func(w *world) { w.startUnaware(); w.nodes[5].Memories[0].File, w.plan.Nodes[3].NAT = []int{3}, true }, nil},
		{"it was sent a holder's address", func(w *world) { w.startUnaware(); w.refer(18*sec, 3) }, early},
		{"too late to ask", func(w *world) { w.startUnaware(); w.refer(18*sec+1, 3) }, nil},
		{"a message named the block", mention(18 * sec), early},
		{"too late to ask what that is", mention(18*sec + 1), nil},
		{"a later answer named it", func(w *world) { w.startUnaware(); w.answer(answered, true, 3, 3); w.answer(18*sec, true, 4, 3) }, early},
		{"it was sent the header, however late", func(w *world) {
			w.startUnaware()
			w.nodes[5].Headers = []record.Header{{Arrived: from3(20 * sec), Block: record.BlockOf(w.headers[4])}}
		}, early},
	})
}

func TestANodeDeniesOnlyWhatItCouldNotKnow(t *testing.T) {
	denial := breaks(check.FalseAbsence)
	shown := func(answer record.Answer) func(*world) {
		return func(w *world) {
			w.nodes[5].Headers = []record.Header{{Arrived: record.Arrived{At: 9300 * ms, From: producer}, Block: record.BlockOf(w.headers[4])}}
			w.read(5, 9400*ms, 4, answer)
		}
	}
	awaited := func(bytes int) func(*world) {
		return func(w *world) {
			w.startUnaware()
			w.plan.Slots[3].Size = bytes
			w.lose(4, 5)
			w.arrive(5, w.headers[4], 26*sec)
			w.read(5, 25*sec, 4, record.NotYet)
		}
	}
	tell(t, []story{
		{"a block that it could not know of", func(w *world) { w.startUnaware(); w.read(5, 21*sec, 4, record.NotYet) }, nil},
		{"one that has been in its reach for 10 s", awaited(2 << 20), breaks(check.FalseAbsence, check.Late, check.ReadyBehind)},
		{"and that the links could not carry in that time", awaited(200 << 20), breaks(check.ReadyBehind)},
		{"a number above the head, before its quorum", func(w *world) { w.startUnaware(); w.read(5, answered-1, 5, record.NotYet) }, denial},
		{"a block whose holder it remembered", func(w *world) {
			w.startWithout(everyone, 23*sec)
			w.read(5, 22*sec, 4, record.NotYet)
		}, denial},
		{"a block whose header it was sent", shown(record.NotYet), denial},
		{"which it is fetching", shown(record.Fetching), nil},
		{"by a node that has just been forging", func(w *world) {
			w.suffer(fault(scenario.Corrupt, 7*sec, sec, 3))
			shown(record.NotYet)(w)
			w.nodes[5].Headers[0].From, w.nodes[5].Headers[0].At = 3, 9399*ms
		}, nil},
	})
}

func TestANodeWithAQuorumInReachGetsReady(t *testing.T) {
	late := breaks(check.ReadyLate)
	readyAt := func(at time.Duration, memory record.Memory, dead ...int) func(*world) {
		return func(w *world) {
			w.restart(memory, at, fault(scenario.Kill, 12*sec, 0, dead...))
			w.answer(answered, true, 4, 0, 1, 2)
		}
	}
	tell(t, []story{
		{"within 10 s", readyAt(24*sec, everyone), nil},
		{"later", readyAt(24*sec+ms, everyone), late},
		{"within 15 s, if a node is silent", readyAt(29*sec, everyone, 7), nil},
		{"later still", readyAt(29*sec+ms, everyone, 7), late},
		{"never, with two ready peers that are not most of those it remembers", readyAt(plan.Forever, everyone, 3, 4, 6, 7, 0), nil},
		{"never, though they are", readyAt(plan.Forever, stored(1, 2, 3), 3, 4, 6, 7, 0), breaks(check.NeverReady)},
		{"never, with ready peers alone", readyAt(plan.Forever, stored(3, 4, 6), 3, 4, 6), breaks(check.NeverReady)},
		{"never, with three ready peers", readyAt(plan.Forever, everyone, 3, 4, 6, 7), breaks(check.NeverReady)},
	})
}

// Node 5 is behind NAT, so four of the seven nodes that can be dialed are gone. It has three ready peers.
func TestPeersInAMinorityAreAQuorumOnlyAfterABriefPause(t *testing.T) {
	neverReadyAfter := func(kind scenario.Kind, span time.Duration, more ...plan.Fault) func(*world) {
		return func(w *world) {
			w.plan.End = 60 * sec
			w.plan.Nodes[5].NAT = true
			w.suffer(append(more, fault(scenario.Kill, 12*sec, 0, 3, 4, 6, 7), fault(kind, 13*sec, span, 5))...)
			n, memory := w.nodes[5], everyone
			memory.At = 13*sec + span
			n.Memories, n.Readiness = []record.Memory{memory}, n.Readiness[:len(n.Readiness)-1]
			n.Ready(memory.At, false)
		}
	}
	jump := func(at time.Duration, node int, by time.Duration) plan.Fault {
		return plan.Fault{Kind: plan.ClockJump, At: at, Nodes: []int{node}, Offset: by}
	}
	tell(t, []story{
		{"it has restarted", neverReadyAfter(scenario.Kill, sec), nil},
		{"or was paused for long", neverReadyAfter(scenario.Pause, 15*sec), nil},
		{"or briefly", neverReadyAfter(scenario.Pause, 14*sec), breaks(check.NeverReady)},
		{"briefly, and then its clock jumped", neverReadyAfter(scenario.Pause, 14*sec, jump(28*sec, 5, time.Hour)), nil},
		{"it jumped during the pause", neverReadyAfter(scenario.Pause, 14*sec, jump(20*sec, 5, time.Hour)), nil},
		{"it jumped back", neverReadyAfter(scenario.Pause, 14*sec, jump(28*sec, 5, -time.Hour)), breaks(check.NeverReady)},
		{"its clock had jumped before", neverReadyAfter(scenario.Pause, 14*sec, jump(12500*ms, 5, time.Hour)), breaks(check.NeverReady)},
		{"another node's clock jumped", neverReadyAfter(scenario.Pause, 14*sec, jump(28*sec, 2, time.Hour)), breaks(check.NeverReady)},
		{"briefly, and then it was cut off", neverReadyAfter(scenario.Pause, 14*sec, fault(scenario.Partition, 28*sec, 10*sec, 5)), nil},
		{"it was cut off only for a moment", neverReadyAfter(scenario.Pause, 14*sec, fault(scenario.Partition, 28*sec, 2*sec, 5)), breaks(check.NeverReady)},
	})
}
