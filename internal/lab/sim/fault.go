package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/bandwidth"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
	"github.com/larkcast/larkcast/internal/lab/scenario"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

const (
	// saveChanges is a little more than the changes to the disk that one save makes. A crash in the
	// middle of a write comes after a random number of them, up to this.
	saveChanges = 6
	// restartDelay is how long a supervisor waits before it again starts a node that had no room.
	restartDelay = time.Second
)

// disk is a node's data folder.
type disk struct {
	files       *memfs.FS
	peers       []netip.AddrPort // remembered for the next start
	addressBook []netip.AddrPort
	rates       bandwidth.Memory
}

func emptyDisk() disk { return disk{files: memfs.New()} }

func (d disk) clone() disk {
	d.files = d.files.Clone()
	return d
}

// snapshot returns a copy of the disk as it is now.
func (h *host) snapshot() disk {
	d := h.disk.clone()
	if h.process != nil {
		d.remember(h.process)
	}
	return d
}

// act carries out one of the plan's actions.
func (h *host) act(a plan.Action) {
	if h.doom != nil {
		h.strike()
	}
	if p := h.process; p != nil && h.state.Suspended && p.paused {
		p.standStill(h.now - h.acted)
	}
	h.state, h.acted = a.State, h.now
	h.port.Set(a.State.Link)
	h.enforce()
	if (a.Do == plan.Kill || a.Do == plan.CutPower) && h.world.Ambush > 0 && h.running() {
		h.doom = &a
		h.process.after(h.world.Ambush, h.strike)
		return
	}
	h.carryOut(a)
}

// standStill takes a time out of the process's monotonic clock, as a suspended machine does.
func (p *process) standStill(d time.Duration) { p.started, p.deadline = p.started+d, p.deadline+d }

// strike carries out the crash that was waiting.
func (h *host) strike() {
	a := *h.doom
	h.doom = nil
	h.carryOut(a)
}

func (h *host) carryOut(a plan.Action) {
	h.recorder.Did(h.clock(), a)
	switch a.Do {
	case plan.Start:
		switch a.Disk {
		case scenario.Empty:
			h.disk = emptyDisk()
		case scenario.PeersOnly:
			h.disk = disk{files: memfs.New(), peers: h.disk.peers}
		case scenario.Old:
			h.disk = h.oldDisk.clone()
		}
		h.enforce()
		h.takeInventory()
		h.boot()
	case plan.Kill:
		h.crash()
		h.disk.files.Revive()
	case plan.CutPower:
		h.off = true
		h.crash()
		h.disk.files.PowerLoss(h.chance("power loss"))
	case plan.Pause, plan.Resume:
		if p := h.process; p != nil {
			p.socket.fill(h.now, p.paused)
			p.paused, p.ready = a.Do == plan.Pause, false
		}
	case plan.Rot:
		h.damage(func() { h.disk.files.Rot(h.chance("rot")) })
	case plan.Unlink:
		h.damage(h.deleteSegment)
	}
	if h.process != nil {
		h.process.followPause()
	}
}

// deleteSegment removes the segment that was begun last, behind the store's back.
func (h *host) deleteSegment() {
	files, _ := h.disk.files.List() // the disk is on between crashes, so none of this fails
	var newest string
	for name := range files {
		if strings.HasSuffix(name, ".seg") {
			newest = max(newest, name)
		}
	}
	if newest != "" {
		_, _ = h.disk.files.Remove(newest), h.disk.files.Sync()
	}
}

// damage harms the disk, and records what was on it before and after.
func (h *host) damage(harm func()) {
	before := h.takeInventory()
	harm()
	h.removeRuined()
	after := h.takeInventory()
	for _, b := range before {
		if !slices.Contains(after, b) {
			h.harmed[b] = true
		}
	}
}

// saved records a save. That of a block which was damaged may have written nothing, so the disk is read again.
func (p *process) saved(header *block.Header) {
	h := p.host
	h.recorder.Saved(h.clock(), header)
	p.writes.doubtful = p.writes.doubtful || h.harmed[record.BlockOf(header)]
}

// chance returns the random numbers for one fault.
func (h *host) chance(purpose string) *rand.Rand {
	return rand.New(plan.Source(h.world.plan.Seed, fmt.Sprint(purpose, h.index, len(h.recorder.History))))
}

// enforce brings the disk, the process and the application in line with the host's state.
func (h *host) enforce() {
	if h.state.DiskFull {
		h.disk.files.SetCapacity(h.disk.files.Used())
	} else {
		h.disk.files.SetCapacity(-1)
	}
	if h.state.AppDown {
		h.consumer.hangUp()
	}
	if p := h.process; p != nil {
		p.filter.SetManner(h.state.Manner)
		p.filter.SetMute(h.state.Mute)
		p.filter.SetCorrupt(h.state.Corrupt)
		if !slices.Equal(p.unlisted, h.state.Unlisted) {
			p.unlisted = h.state.Unlisted
			own := h.network()
			p.do(func() { p.core.SetNetwork(own) })
		}
		p.resolveAgain()
		p.do(nil) // a turn, in which an application that is back connects
	}
}

// crash ends the process. A write that is under way gets only part of the way.
func (h *host) crash() {
	p := h.process
	if p == nil {
		return
	}
	if p.writes.waiting {
		h.disk.files.CutPowerAfter(h.chance("crash").IntN(saveChanges))
		p.writes.jobs[0].Run()
	}
	h.recorder.AddCounters(p.counts())
	h.disk.remember(p)
	h.stop()
}

// stop forgets the process, and the application's connections to it.
func (h *host) stop() {
	if p := h.process; p != nil && p.tcp != nil {
		p.tcp.Close()
	}
	h.process = nil
	h.consumer.hangUp()
	h.producer.hangUp()
}

// failToBoot notes that the store did not open. Only a full disk with no blocks on it excuses that.
func (h *host) failToBoot(err error) {
	found := h.recorder.Inventories
	if !h.state.DiskFull || !errors.Is(err, store.ErrFull) || len(found) > 0 && len(found[len(found)-1].Blocks) > 0 {
		h.recorder.Failed(h.clock(), "cannot open the store: "+err.Error())
		return
	}
	h.recorder.Bar(h.clock(), true)
	boots := h.boots
	var retry func()
	retry = func() {
		switch last := h.lastStep(); {
		case h.boots != boots || last == plan.Kill || last == plan.CutPower:
		case last == plan.Pause:
			h.at(h.now+restartDelay, retry)
		default:
			h.boot()
		}
	}
	h.at(h.now+restartDelay, retry)
}

// lastStep returns the latest step that started, stopped, paused or resumed the node.
func (h *host) lastStep() plan.Step {
	for _, a := range slices.Backward(h.recorder.History) {
		if a.Do != plan.Set && a.Do != plan.Rot && a.Do != plan.Unlink {
			return a.Do
		}
	}
	return plan.Start
}

// takeInventory records the blocks that a restart could read from the disk, and returns them. It reads a copy,
// so that the node has to find any damage by itself.
func (h *host) takeInventory() (whole []record.Block) {
	s, err := store.Open(h.disk.files.Clone(), store.Options{Suite: h.world.suite})
	if err != nil {
		h.recorder.Failed(h.clock(), "cannot open a copy of the store: "+err.Error())
		return nil
	}
	var damaged []record.Block
	for _, header := range slices.Collect(record.Listed(s)) {
		body, err := s.Read(header)
		if err != nil {
			damaged = append(damaged, record.BlockOf(header))
			continue
		}
		b := record.Block{Producer: header.Producer, Seq: header.Seq, Hash: h.world.suite.Sum(body)}
		whole = append(whole, b)
		delete(h.harmed, b)
	}
	h.recorder.Holds(h.clock(), whole, damaged...)
	return whole
}

// remember writes the files of peers, known addresses and rates, as a real node does now and then.
func (d *disk) remember(p *process) {
	if peers := p.core.Remember(); len(peers) > 0 {
		d.peers = peers
	}
	d.addressBook, d.rates = p.core.Overlay.AddressBook(), p.core.Link.Remember()
}
