package catchup

import (
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Keeper prunes the store, writes the small state that the other parts want kept, and has damaged blocks fetched again.
//
// Invariants:
//   - One job runs at a time, and whatever fails is still to be done at the next tick.
//   - A pruning that is due goes first, so a full disk cannot keep the node from curing it.
//   - The other kinds of change take turns, so one that is due again after each write keeps no other from the disk.
type Keeper struct {
	ground
	wants *Wants
	saver *Saver
	keys  Holds

	running bool
	turn    int       // the kind of change that is looked at first
	failed  bool      // the last change did
	faultAt *env.Time // when a read of the disk last failed, or nil
	reviser *env.Timer
	// outlived is what ReviewStop has found, until the store has it.
	outlived map[ident.Key]uint64
}

// Holds is the blocks of the keys that sign here, as far as the store must not simply lose them.
type Holds interface {
	// RenewHolds returns the old blocks that were lately confirmed, and Unconfirmed those that have yet to be. Pruning keeps both.
	RenewHolds() []store.Hold
	Unconfirmed(peers.Respondents) []store.Position
	// NoteDamaged takes the header of a block that the disk has lost.
	NoteDamaged(*block.Header)
}

// newKeeper returns an idle Keeper.
func newKeeper(g ground, wants *Wants, keys Holds) *Keeper {
	kp := &Keeper{ground: g, wants: wants, saver: wants.saver, keys: keys}
	kp.reviser = g.node.Env.NewTimer(kp.followPeers)
	return kp
}

const (
	// firstReread is the shortest wait before a read that failed is tried again.
	firstReread = time.Second
)

// Run starts the next change that is due, unless one is running.
func (kp *Keeper) Run() {
	kp.saver.ProbeDisk()
	if kp.running {
		return
	}
	now, change := kp.node.Now(), kp.nextChange()
	// A full disk must not keep the node from the pruning that would cure it.
	prunes, start := kp.pruneDue(), kp.node.Pruned.ForStart
	if prunes {
		kp.node.Pruned.At, change = now, kp.pruning()
		if kp.node.Sync.Starting() && kp.node.Sync.Informed() {
			start = kp.node.Sync.StartID()
		}
	}
	if change == nil {
		return
	}
	var err error
	kp.running = true
	kp.node.StartOnDisk(env.Job{
		Work: env.Write,
		Run:  func() { err = change() },
		Done: func() {
			kp.running, kp.failed, kp.node.Pruned.ForStart = false, err != nil, start
			kp.logs.RefreshChanged()
			if prunes {
				kp.traceConsumers()
				kp.heads.Inquire(kp.node.Store.AwaitingPeers())
			}
			if err != nil {
				kp.node.Env.Count("store_upkeep_failed")
				kp.node.Env.Log.Debug("cannot update the block store", "error", err)
				return
			}
			kp.node.ReviewWithin(0)
			kp.Run()
		},
	})
}

// nextChange returns the change whose turn it is, or nil if none is due.
func (kp *Keeper) nextChange() func() error {
	kinds := [...]func() func() error{
		kp.unsavedHeads, kp.memory.UnsavedPeers, kp.node.Bulk.Unsaved, kp.wants.UnsavedPushes, kp.unsavedDepartures, kp.unsavedStop,
	}
	for i := range kinds {
		kind := (kp.turn + i) % len(kinds)
		if change := kinds[kind](); change != nil {
			kp.turn = kind + 1
			return change
		}
	}
	kp.turn = 0
	return nil
}

func (kp *Keeper) unsavedDepartures() func() error {
	now := kp.node.Now()
	if !kp.node.Store.DeparturesUnwritten(now) {
		return nil
	}
	return func() error { return kp.node.Store.SyncDepartures(now) }
}

// unsavedHeads returns a change that writes the bases and latest headers found so far, or nil if none
// is due. A new store gets all its bases at once, because its streams start with the first.
func (kp *Keeper) unsavedHeads() func() error {
	begun := kp.node.Store.Begun()
	if !begun && !kp.node.Sync.Located() {
		return nil
	}
	var (
		bases   []store.Position
		headers []*block.Header
		skips   []store.Skip
	)
	kp.logs.EachUnsaved(func(l *log.Log) {
		if l.NewBase != nil {
			bases = append(bases, *l.NewBase)
			if skip := kp.logs.SkipOf(l.Key); skip != nil {
				skips = append(skips, *skip)
			}
		}
		if l.NewLatest != nil && (l.NewBase != nil || kp.node.Now()-l.NewLatestAt >= log.HeaderWait) {
			headers = append(headers, l.NewLatest)
		}
	})
	if begun && len(bases)+len(headers) == 0 {
		return nil
	}
	return func() error {
		if err := kp.node.Store.SaveHeaders(headers...); err != nil {
			return err
		}
		if err := kp.node.Store.SetSkips(skips...); err != nil {
			return err
		}
		return kp.node.Store.BeginAfter(bases...)
	}
}

// NoteDamage has the blocks that the store has found damaged fetched again.
func (kp *Keeper) NoteDamage() {
	damaged := kp.node.Store.TakeDamaged()
	for _, h := range damaged {
		kp.node.Env.Count("damaged_blocks")
		kp.node.Env.Log.Warn("a block is damaged on disk and will be fetched again", "producer", h.Producer, "seq", h.Seq)
		kp.keys.NoteDamaged(h)
		if l := kp.logs.Of(h.Producer); l != nil {
			kp.limiter.Refund(l, log.Price(h.Size, kp.node.Network.Limits)) // fetching it again is no new use of the limit
			kp.logs.NoteVersions(l, h.Seq)
			kp.logs.Refresh(l)
			for _, p := range kp.node.Sample(kp.node.Contacts(), 2, nil) {
				kp.heads.RequestHeaders(l, p, 0, kp.wants.Gaps(l, p, h.Seq, h.Seq), true)
			}
		}
	}
	if len(damaged) > 0 || kp.faultAt == nil && len(kp.node.Store.Stats().Unread) > 0 {
		kp.faultAt = new(kp.node.Now())
		kp.logs.RefreshChanged() // for the producers that are not listed
	}
}

// Failing reports whether the last change failed.
func (kp *Keeper) Failing() bool { return kp.failed }

// FaultWithin reports whether a read of the disk has failed within the last d.
func (kp *Keeper) FaultWithin(d time.Duration) bool {
	return kp.faultAt != nil && kp.node.Now()-*kp.faultAt < d
}

// PeersChanged says that a peer may have arrived, or have turned out to be reachable.
func (kp *Keeper) PeersChanged() {
	if !kp.node.Sync.Starting() && kp.memory.HasNewcomer() {
		kp.reviser.Within(log.ReviewSoon)
	}
}

// followPeers brings a running node's memory of its peers up to date, on disk too.
func (kp *Keeper) followPeers() {
	if !kp.node.Sync.Starting() {
		kp.memory.Remember()
		kp.Run()
	}
}
