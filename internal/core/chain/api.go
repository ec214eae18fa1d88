package chain

import (
	"net/netip"

	"github.com/larkcast/larkcast/internal/core/chain/catchup"
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/core/chain/publish"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// The types of the parts that the chain's users meet.
type (
	Exclusion     = catchup.Exclusion
	Declined      = catchup.Declined
	Request       = publish.Request
	Opening       = publish.Opening
	Building      = publish.Building
	Built         = publish.Built
	Progress      = publish.Progress
	BusyError     = publish.BusyError
	LostError     = publish.LostError
	SequenceError = publish.SequenceError
	TooLargeError = publish.TooLargeError
	Reason        = catchup.Reason
	Standing      = catchup.Standing
	Limit         = log.Limit
	Limited       = log.Limited
	BootstrapName = peers.BootstrapName
)

// The values of Reason, Standing and Limit.
const (
	NoPeers    = catchup.NoPeers
	NoQuorum   = catchup.NoQuorum
	CutOff     = catchup.CutOff
	Behind     = catchup.Behind
	StaleList  = catchup.StaleList
	CannotSave = catchup.CannotSave

	Checking     = catchup.Checking
	Unreached    = catchup.Unreached
	Contradicted = catchup.Contradicted
	Outrun       = catchup.Outrun
	Unlisted     = catchup.Unlisted

	OverRate  = log.OverRate
	OverShare = log.OverShare
)

// The errors of a publish.
var (
	ErrNoSigner    = publish.ErrNoSigner
	ErrNotProducer = publish.ErrNotProducer
	ErrSize        = publish.ErrSize
	ErrNotReady    = publish.ErrNotReady
	ErrSeq         = publish.ErrSeq
	ErrOtherBytes  = publish.ErrOtherBytes
	ErrBusy        = publish.ErrBusy
	ErrWithdrawn   = publish.ErrWithdrawn
	ErrRate        = publish.ErrRate
	ErrExpired     = publish.ErrExpired
)

// SelfAddr stands in a peers file for the node itself.
var SelfAddr = peers.SelfAddr

// BootstrapAt returns a name for each of some other nodes' addresses.
func BootstrapAt(addrs ...netip.AddrPort) []BootstrapName { return peers.BootstrapAt(addrs...) }

// Publish signs a body as a key's next block, saves it and spreads it. See publish.Keys.Publish.
func (c *Chain) Publish(r Request, report func(Progress)) { c.keys.Publish(r, report) }

// Begin opens a block that is still being built. See publish.Keys.Begin.
func (c *Chain) Begin(o Opening) (*Building, error) { return c.keys.Begin(o) }

// MayPublish returns why a key cannot publish through this node now, or nil.
func (c *Chain) MayPublish(producer ident.Key) error { return c.keys.MayPublish(producer) }

// Withdraw refuses the drafts whose callers have gone, unless they are being signed or saved.
func (c *Chain) Withdraw() { c.keys.Withdraw() }

// Admits returns why a key's next draft of so many bytes would be refused at once, or nil.
func (c *Chain) Admits(producer ident.Key, size int) error { return c.keys.Admits(producer, size) }

// Lost returns the block of one of the node's keys that has to be replaced, or nil.
func (c *Chain) Lost(producer ident.Key) *LostError { return c.keys.Lost(producer) }

// Limited returns the producers whose blocks wait for a limit.
func (c *Chain) Limited() []Limited { return c.limiter.Limited() }

// Ready reports whether the node has checked its heads with its peers and caught up.
func (c *Chain) Ready() bool { return c.node.Sync.Ready() }

// WatchReadiness has a function called whenever Ready changes. After a sleep that is when the node wakes.
func (c *Chain) WatchReadiness(changed func()) { c.node.Sync.Watch(changed) }

// Why returns why the node is not ready, or nothing.
func (c *Chain) Why() Reason { return c.catchup.Tracker.Why() }

// ForceReady is the operator's word that no further peer is to be waited for. A block that the node's keys lack and do not get is lost then.
func (c *Chain) ForceReady() {
	c.catchup.Tracker.NoticeSleep()
	c.catchup.Tracker.ForceReady(c.keys.WaiveHoles)
}

// WithdrawForce takes back a ForceReady that has not made the node ready.
func (c *Chain) WithdrawForce() { c.catchup.Tracker.WithdrawForce() }

// SetBootstrap replaces the bootstrap list. Call it whenever the Table gets new addresses.
func (c *Chain) SetBootstrap(names []BootstrapName) { c.memory.SetBootstrap(names) }

// PeersLost reports whether Config.PeersLost still holds.
func (c *Chain) PeersLost() bool { return c.memory.PeersLost() }

// RemembersItself reports whether the node counts itself among the nodes that it remembers.
func (c *Chain) RemembersItself() bool { return c.memory.RemembersItself() }

// Network returns the lists and limits that are in force.
func (c *Chain) Network() *network.Network { return c.node.Network }

// AwaitsSample reports whether an initial sync is under way whose peers may yet turn out to be a minority.
func (c *Chain) AwaitsSample() bool { return c.memory.AwaitsSample() }
