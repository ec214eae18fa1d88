package votes

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/nettest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/env/envtest"
	"github.com/larkcast/larkcast/internal/lab/misbehave"
	"github.com/larkcast/larkcast/internal/lab/standin"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	oneWay = 30 * time.Millisecond
	mbit   = wire.Mbit
)

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// world is nodes that all know each other, on a virtual clock. Every message is encoded and parsed.
type world struct {
	*nettest.Network
	t       testing.TB
	clock   envtest.Clock
	rand    *rand.Rand
	suite   suite.Suite
	network *network.Network
	depth   int // of every neighbourhood
	nodes   []*node
	signed  map[string]uint64 // the time of each vote that some node has delivered, by its data
}

type node struct {
	*Votes
	nettest.Host
	nettest.Table
	w        *world
	key      ed25519.PrivateKey
	self     ident.Key
	id       ident.ID
	up, down float64
	pace     bookings
	late     time.Duration                   // it gets a processor only this often
	busy     bool                            // with a block
	takes    map[env.Work]time.Duration      // its jobs, where that is over a millisecond
	perVote  time.Duration                   // what each vote adds to a job
	filter   func(wire.Message) wire.Message // of what it sends; nil drops
	judge    func(*wire.Vote) judge.Verdict
	// reaches, if set, says with which nodes it can still exchange datagrams.
	reaches            func(*node) bool
	unready, judgeDown bool
	urges              bool // it flags its votes as urgent
	// remembered is given to each start.
	remembered  []ident.ID
	unmet       int // sentries
	missed      int // votes since the start of which its readers were told
	missedEarly int // and from before it
	reports     []Loss
	// onTable, if set, is called whenever it reads its table.
	onTable func()
	// choked is the bytes a second to which its downlink has fallen without its knowledge, or zero.
	// The downlink's queue is empty at drained.
	choked  float64
	drained env.Time

	link           *uplink.Scheduler
	view           map[*node]*peer.Peer
	got            map[string]int // by data
	early          map[string]int // those signed before the start, which are not in got
	byVoter        map[ident.Key]int
	checked, jobs  int // signatures, and batches of them
	background     int // signatures checked at low priority
	limited        int // times that it had its downlink measured again
	sent, received int // bytes on the wire
}

// newWorld starts n nodes, all of them voters, after setup has adjusted them.
func newWorld(t testing.TB, n, depth int, setup ...func(*world)) *world {
	w := &world{Network: nettest.New(0), t: t, depth: depth, rand: rand.New(rand.NewPCG(1, 2)), suite: standin.NewSuite(), signed: map[string]uint64{}}
	w.clock, w.Rand, w.Epoch = w.Clock, w.rand, epoch
	var keys []ident.Key
	for i := range n {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(i)))
		keys = append(keys, ident.KeyOf(key))
		w.nodes = append(w.nodes, &node{
			w: w, key: key, self: keys[i], id: keys[i].ID(), up: 1000 * mbit, down: 1000 * mbit,
			got: map[string]int{}, early: map[string]int{}, byVoter: map[ident.Key]int{},
		})
	}
	w.network = network.New("test", 3, nil, keys)
	for _, f := range setup {
		f(w)
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.run(time.Second)
	return w
}

// start starts the node, or starts it again with only its disk. What it delivered stays on record.
func (n *node) start() {
	w := n.w
	var e *env.Env
	e = n.Boot(w.Network, nettest.Process{Seed: n.id, Flush: n.endTurn, Late: n.turnAfter, Start: func(job env.Job) {
		n.checked, n.jobs = n.checked+job.Units, n.jobs+1
		if job.Work == env.VerifyBackground {
			n.background += job.Units
		}
		job.Run()
		e.After(max(time.Millisecond, n.takes[job.Work]+n.perVote*time.Duration(job.Units)), job.Done)
	}})
	n.Contacts, n.Levels, n.view = nil, w.depth, map[*node]*peer.Peer{}
	crowd := peer.NewNeighbourLag(e, func() []*peer.Peer { return n.Contacts })
	for _, o := range w.nodes {
		if o != n {
			n.view[o] = &peer.Peer{
				Key: ident.KeyOf(o.key), ID: o.id, Session: o, Abilities: wire.Own(), Reachable: true, Depth: uint8(w.depth),
				UpKbit: uint32(o.up / wire.Kbit), DownKbit: uint32(o.down / wire.Kbit), RTT: 2 * oneWay, NeighbourLag: crowd,
			}
			n.Contacts = append(n.Contacts, n.view[o])
		}
	}
	slices.SortFunc(n.Contacts, func(a, b *peer.Peer) int { return a.ID.Compare(b.ID) })
	n.link = n.Connect(nettest.Link{Estimator: nettest.Rates(n.rates), Leave: n.leave})
	misbehave.Intercept(n.link, func(_ *peer.Peer, m wire.Message) wire.Message {
		if n.filter == nil {
			return m
		}
		return n.filter(m)
	})
	owed := 0
	if n.Votes != nil {
		owed = n.Owed()
	}
	n.Votes = New(Config{
		Env: e, Self: n.id, Key: n.self, Network: w.network, Suite: w.suite, Table: n, Uplink: n.link, Judge: judge.Each(n.judge),
		Asker:        ask.New(e),
		Pace:         &n.pace,
		NeighbourLag: crowd, Remembered: n.remembered, Probe: n.ping, Ready: func() bool { return !n.unready }, DownlinkLimits: func() { n.limited++ },
		Sentries:  func() ([]ident.ID, int) { return nil, n.unmet },
		JudgeDown: func() bool { return n.judgeDown },
		Missed: func(loss Loss) {
			n.reports = append(n.reports, loss)
			if !loss.Early {
				n.missed += loss.Votes
			} else {
				n.missedEarly += loss.Votes
			}
		},
		Deliver: func(v *wire.Vote, early bool) {
			w.signed[string(v.Data)] = v.Time
			if early {
				n.early[string(v.Data)]++
				return
			}
			n.got[string(v.Data)]++
			n.byVoter[v.Voter]++
		},
	})
	n.Inherit(owed)
	n.do(func() {})
}

func (n *node) wall() time.Time           { return n.WallClock(n.w.Network) }
func (n *node) rates() (up, down float64) { return n.up, n.down }

func (n *node) Within(s ident.Subtree) []*peer.Peer {
	if n.onTable != nil {
		n.onTable()
	}
	return n.Table.Within(s)
}

func (n *node) leave(p nettest.Packet) {
	receiver := p.To.Session.(*node)
	n.sent += p.WireSize()
	receiver.received += p.WireSize()
	queueing, fits := receiver.queueDown(p.WireSize())
	cut := n.reaches != nil && !n.reaches(receiver) || receiver.reaches != nil && !receiver.reaches(n)
	n.w.Carry(receiver.turnAfter(oneWay+queueing), cut || !fits, func() {
		for _, m := range p.Messages {
			receiver.hear(n, m)
		}
	})
}

// queueDown returns how long a datagram waits for a choked downlink, and whether its queue of 64 KB has room.
func (n *node) queueDown(bytes int) (wait time.Duration, fits bool) {
	if n.choked == 0 {
		return 0, true
	}
	now := n.w.clock.Now()
	wait = max(n.drained-now, 0) + uplink.Duration(bytes, n.choked)
	if wait > uplink.Duration(64<<10, n.choked) {
		return 0, false
	}
	n.drained = now + wait
	return wait, true
}

// do runs one event on the node, as a driver would.
func (n *node) do(event func()) { n.Turn(event) }

// endTurn tells the votes of a block that is under way, as the core does.
func (n *node) endTurn() env.Time {
	if n.busy {
		n.Yield()
	}
	n.env.FireTimers()
	return min(n.link.Pump(), n.env.Deadline())
}

// turnAfter returns the time until the node's first turn that is at least d away.
func (n *node) turnAfter(d time.Duration) time.Duration {
	if n.late == 0 {
		return d
	}
	phase := n.w.clock.Now() + time.Duration(n.id[0])*n.late/256
	return d + n.late - (phase+d)%n.late
}

func (n *node) hear(from *node, m wire.Message) {
	if n.Hidden && !slices.Contains(n.Contacts, n.view[from]) {
		return
	}
	n.do(func() {
		n.view[from].Heard = n.env.Now()
		n.Handle(n.view[from], m)
	})
}

func (n *node) ping(p *peer.Peer) {
	n.w.clock.After(2*oneWay, func() {
		if !p.Session.(*node).Paused {
			p.Heard = n.w.clock.Now()
		}
	})
}

func (n *node) cast(data string) (err error) {
	n.do(func() {
		var v *wire.Vote
		if v, err = n.Draft(n.self, []byte(data), Terms{Urgent: n.urges}); err == nil {
			v.Sig = n.w.suite.Sign(n.key, v.AppendSigned(nil, n.voterSet.domain))
			err = n.Cast(v, Terms{})
		}
	})
	return err
}

func (n *node) counted(c env.Counter) int { return int(n.env.Counts()[c]) }

// givenUp returns how many votes the node has ceased to answer for, whether or not it knows them to be lost.
func (n *node) givenUp() int {
	return n.counted("drop_vote_not_spread") + n.counted("drop_vote_unacknowledged")
}

func (w *world) givenUp() int {
	return w.counted("drop_vote_not_spread") + w.counted("drop_vote_unacknowledged")
}

// sign makes a vote of the node that it knows nothing of.
func (n *node) sign(data string, at time.Time) *wire.Vote {
	v := &wire.Vote{Time: uint64(at.UnixMicro()), Rank: 1, Data: []byte(data)}
	domain := wire.VoteDomain(n.w.network.Name)
	v.Sig = n.w.suite.Sign(n.key, v.AppendSigned(nil, domain))
	v.Name(n.self, domain)
	return v
}

func (w *world) run(d time.Duration) { w.clock.Run(d) }

// ballot returns data that no other call returns.
func (w *world) ballot(size int) string {
	return string(binary.BigEndian.AppendUint64(make([]byte, size-8), w.rand.Uint64()))
}

// vote has random voters cast votes of 128 bytes at a rate, none of which may be refused.
func (w *world) vote(voters []*node, rate int, d time.Duration) (cast []string) {
	w.t.Helper()
	for range int(float64(rate) * d.Seconds()) {
		data := w.ballot(128)
		if err := voters[w.rand.IntN(len(voters))].cast(data); err != nil {
			w.t.Fatal(err)
		}
		cast = append(cast, data)
		w.run(time.Second / time.Duration(rate))
	}
	return cast
}

// expect checks that each of the nodes delivered each of the votes so many times.
func (w *world) expect(nodes []*node, votes []string, times int) {
	w.t.Helper()
	wrong := 0
	for _, n := range nodes {
		for _, data := range votes {
			if n.got[data] != times {
				wrong++
			}
		}
	}
	if wrong > 0 {
		w.t.Fatalf("%d of %d (vote, node) pairs were not delivered %d times", wrong, len(nodes)*len(votes), times)
	}
}

func (w *world) counted(c env.Counter) (total int) {
	for _, n := range w.nodes {
		total += n.counted(c)
	}
	return total
}

// mute acknowledges and answers polls, and passes on nothing.
func mute(m wire.Message) wire.Message {
	switch m.(type) {
	case *wire.VoteBatch, *wire.VoteHandoff:
		return nil
	}
	return m
}

// pushOnly turns recovery off.
func pushOnly(w *world) {
	for _, n := range w.nodes {
		n.filter = func(m wire.Message) wire.Message {
			if _, ok := m.(*wire.VoteTally); ok {
				return nil
			}
			return m
		}
	}
}

// corrupt has the node alter the votes of others that it sends.
func (n *node) corrupt() {
	filter := misbehave.New(n.self)
	filter.SetCorrupt(true)
	n.filter = func(m wire.Message) wire.Message { return filter.Intercept(nil, m) }
}

// altered returns a vote's copy with other data, as it would come off the wire.
func altered(v *wire.Vote, data string) *wire.Vote {
	return &wire.Vote{Voter: v.Voter, Time: v.Time, Rank: v.Rank, Sig: v.Sig, Data: []byte(data)}
}

func batch(votes ...*wire.Vote) *wire.VoteBatch { return &wire.VoteBatch{Votes: votes} }
