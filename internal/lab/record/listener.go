package record

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// shortestSilence is the least time without a message that is recorded. Any sleep is longer.
const shortestSilence = 2 * time.Second

// Listener watches the messages of one life of a node, from outside its core, and reports what Heard keeps of them.
type Listener struct {
	Self int
	// Node returns the node at an address, as Self sees it.
	Node func(netip.AddrPort) (node int, known bool)
	// Owner returns the node with a key, or -1, and Key is its inverse. Both may be nil where no node moves.
	Owner  func(ident.Key) int
	Key    func(node int) ident.Key
	Now    func() time.Duration
	Report func(Heard)

	core    *core.Node
	key     ident.Key
	store   *store.Store
	file    []fileEntry // the peers file's other addresses, until the node is first ready
	inFile  bool        // the peers file lists the node itself
	suite   suite.Suite
	network string
	peers   map[ident.Key]*correspondent
	headers map[block.Header]bool // the genuine ones
	latest  *block.Header         // most messages with a header repeat the last one
	last    time.Duration         // the latest delivery
	wait    *wait                 // nil while the node is ready
}

// correspondent is a peer, over all its sessions.
type correspondent struct {
	node      int
	subnet    netip.Prefix
	last      time.Duration // its latest message
	connected bool          // it has sent one, and no Bye has passed since
	exchange  *exchange     // the one that is under way
}

// exchange is a question what a peer holds, and the parts of the answer that have come.
type exchange struct {
	Exchange
	asked map[uint32]ident.Subtree // by the nonce of the first try
	open  map[ident.Subtree]bool   // the ranges of producers that are unanswered
}

// wait is what has been reported since the node was last ready, or since the last silence.
type wait struct {
	began             time.Duration
	called, referred  map[int]bool
	answered, vouched map[int]bool // vouched: as a ready node
	mentioned         map[sentRef]bool
	through           map[wire.Producer]uint64
	heads             []Head // of the last answer; most say the same, and share its memory
}

// sentRef is a ref and a node that sent it.
type sentRef struct {
	from int
	ref  block.Ref
}

// NewCore builds a node's core, and listens to it. peersFile is the addresses that it found on its disk.
func (l *Listener) NewCore(config core.Config, peersFile []netip.AddrPort) *core.Node {
	l.suite, l.network, l.last = config.Suite, config.Network.Name, l.Now()
	l.peers, l.headers = map[ident.Key]*correspondent{}, map[block.Header]bool{}
	l.key, l.store, l.file = ident.KeyOf(config.Key), config.Store, nil
	// The file stands for the node itself by its address, or by one that is nobody's.
	l.inFile = slices.ContainsFunc(peersFile, func(address netip.AddrPort) bool {
		node, known := l.Node(address)
		return known && node == l.Self || address.Addr().IsUnspecified()
	})
	for _, address := range peersFile {
		if !address.Addr().IsUnspecified() {
			l.file = append(l.file, fileEntry{address: address})
		}
	}
	l.beginWait()
	config.Crypto = tap{config.Crypto, l}
	l.core = core.New(config)
	return l.core
}

// waiting reports whether the node is not ready, and keeps wait in step with that.
func (l *Listener) waiting() bool {
	if l.core.Chain.Ready() {
		l.wait, l.file = nil, nil
	} else if l.wait == nil {
		l.beginWait()
	}
	return l.wait != nil
}

func (l *Listener) beginWait() {
	l.wait = &wait{
		began: l.Now(), called: map[int]bool{}, referred: map[int]bool{}, answered: map[int]bool{}, vouched: map[int]bool{},
		mentioned: map[sentRef]bool{}, through: map[wire.Producer]uint64{},
	}
	l.reportMemory()
}

// NoteMove says that some addresses lead elsewhere from now on.
func (l *Listener) NoteMove() {
	if l.wait != nil {
		l.reportMemory()
	}
}

func (l *Listener) reportMemory() {
	memory := Memory{At: l.Now()}
	for i := range l.file {
		l.noteFiled(&memory, &l.file[i])
	}
	for _, p := range l.store.Peers() {
		l.noteStored(&memory, p)
	}
	if len(memory.Store) == 0 && len(memory.File)+memory.Vacant > 0 {
		memory.Self = l.inFile
	}
	l.Report(Heard{Memories: []Memory{memory}})
}

// noteStored adds one of the store's peers to a memory. The store knows it by its key, wherever it is now.
func (l *Listener) noteStored(memory *Memory, p store.Peer) {
	if p.Key == l.key {
		memory.Self = true
		return
	}
	there, known := l.Node(p.Addr)
	node := there
	if l.Owner != nil {
		node = l.Owner(p.Key)
	} else if !known {
		return
	}
	if node < 0 || node == l.Self || slices.Contains(memory.Store, node) {
		return
	}
	memory.Store = append(memory.Store, node)
	if !known || there != node {
		memory.Moved = append(memory.Moved, node)
	}
}

// fileEntry is an address of the peers file, which has no keys. It stands for whoever is there, or has answered from there.
type fileEntry struct {
	address netip.AddrPort
	node    int
	known   bool
}

func (l *Listener) noteFiled(memory *Memory, e *fileEntry) {
	if !e.known || !l.wait.answered[e.node] {
		e.node, e.known = l.Node(e.address)
	}
	switch {
	case !e.known:
		memory.Vacant++
	case e.node != l.Self && !slices.Contains(memory.File, e.node):
		memory.File = append(memory.File, e.node)
	}
}

func (l *Listener) correspondent(key ident.Key) *correspondent {
	if l.peers[key] == nil {
		l.peers[key] = new(correspondent)
	}
	return l.peers[key]
}

func (l *Listener) sent(to *correspondent, m wire.Message) {
	switch m := m.(type) {
	case *wire.Bye:
		to.connected = false
	case *wire.Digest:
		l.asked(to, m)
	}
}

// asked follows a question. One for all producers begins an exchange, unless it is a repeat.
func (l *Listener) asked(to *correspondent, m *wire.Digest) {
	if !l.waiting() {
		to.exchange = nil
		return
	}
	repeat := false
	if to.exchange != nil {
		_, repeat = to.exchange.asked[wire.QueryOf(m.Nonce)]
	}
	if m.Range.Depth == 0 && !repeat {
		to.exchange = &exchange{
			Exchange: Exchange{Began: l.Now(), Ready: true},
			asked:    map[uint32]ident.Subtree{}, open: map[ident.Subtree]bool{m.Range: true},
		}
	}
	if to.exchange != nil {
		to.exchange.asked[wire.QueryOf(m.Nonce)] = m.Range
	}
}

// delivered follows one datagram. It is a sign of life even if the node can read none of its messages.
func (l *Listener) delivered(from *correspondent, address netip.AddrPort, messages []wire.Message) {
	now := l.Now()
	if now-l.last >= shortestSilence {
		l.endSilence(now)
	}
	if !from.connected {
		node, known := l.Node(address)
		if !known {
			return
		}
		from.node, from.subnet = node, subnetOf(address.Addr().Unmap())
	}
	l.last, from.last, from.connected = now, now, true
	arrived := Arrived{now, from.node}
	for _, m := range messages {
		if m.Type() == wire.TypeBye {
			from.connected = false
			return
		}
		l.noteHeaders(arrived, m)
		if l.waiting() {
			l.noteWhileUnready(from, arrived, m)
		}
	}
}

// carrierNAT is the addresses that providers give to the outside of customers' routers. They are not public.
var carrierNAT = netip.MustParsePrefix("100.64.0.0/10")

// subnetOf returns the /24 or /48 of a public address, and else nothing.
func subnetOf(ip netip.Addr) netip.Prefix {
	switch {
	case !ip.IsGlobalUnicast() || ip.IsPrivate() || carrierNAT.Contains(ip):
		return netip.Prefix{}
	case ip.Is4():
		return netip.PrefixFrom(ip, 24).Masked()
	}
	return netip.PrefixFrom(ip, 48).Masked()
}

func (l *Listener) endSilence(now time.Duration) {
	s := Silence{Began: l.last, At: now}
	for _, p := range l.peers {
		if p.connected {
			s.Peers = append(s.Peers, Arrived{p.last, p.node})
		}
	}
	slices.SortFunc(s.Peers, func(a, b Arrived) int { return cmp.Compare(a.From, b.From) })
	l.Report(Heard{Silences: []Silence{s}})
	l.last, l.wait = now, nil
}

func (l *Listener) noteHeaders(arrived Arrived, m wire.Message) {
	switch m := m.(type) {
	case *wire.Manifest:
		l.noteHeader(arrived, &m.Proof.Header)
	case *wire.Record:
		l.noteHeader(arrived, &m.Header)
	case *wire.Headers:
		for i := range m.Entries {
			l.noteHeader(arrived, &m.Entries[i].Header)
		}
	}
}

func (l *Listener) noteHeader(arrived Arrived, h *block.Header) {
	if h.IsHint() || l.latest != nil && *l.latest == *h || l.headers[*h] {
		return
	}
	if l.suite.Verify([]suite.Signed{{Key: h.Producer, Message: h.Signed(l.network), Sig: h.Sig}})[0] {
		l.headers[*h], l.latest = true, new(*h)
		l.Report(Heard{Headers: []Header{{arrived, BlockOf(h), h.Ref()}}})
	}
}

func (l *Listener) noteWhileUnready(from *correspondent, arrived Arrived, m wire.Message) {
	if isNew(l.wait.called, from.node) {
		l.Report(Heard{Callers: []Arrived{arrived}})
	}
	switch m := m.(type) {
	case *wire.Heads:
		l.noteHeads(from, arrived, m)
	case *wire.Have:
		l.noteMention(arrived, m.Block)
	case *wire.Confirm:
		l.noteMention(arrived, m.Block)
	case *wire.Shred:
		l.noteMention(arrived, m.Block)
	case *wire.Nodes:
		for _, contact := range m.Contacts {
			node, known := l.Node(contact.Addr)
			if known && node != l.Self && !l.namesAnother(contact, node) && isNew(l.wait.referred, node) {
				l.Report(Heard{Referrals: []Referral{{arrived, node}}})
			}
		}
	}
}

// namesAnother reports whether a referral is of a node that has left its address to the given one.
func (l *Listener) namesAnother(referral wire.Contact, there int) bool {
	return l.Key != nil && referral.Top != 0 && referral.Top != l.Key(there).ID().Top()
}

func (l *Listener) noteMention(arrived Arrived, ref block.Ref) {
	if isNew(l.wait.mentioned, sentRef{arrived.From, ref}) {
		l.Report(Heard{Mentions: []Mention{{arrived, ref}}})
	}
}

// noteHeads takes one part of an answer.
func (l *Listener) noteHeads(from *correspondent, arrived Arrived, m *wire.Heads) {
	e := from.exchange
	if e == nil {
		return
	}
	names, asked := e.asked[wire.QueryOf(m.Nonce)]
	if !asked || !e.open[names] {
		return
	}
	delete(e.open, names)
	depth := int(names.Depth) + wire.PartBits
	for part := range uint64(wire.Parts) {
		if m.Split&(1<<part) != 0 && depth < ident.MaxDepth {
			e.open[ident.SubtreeAt(names.Bits|part<<(ident.MaxDepth-depth), depth)] = true
		}
	}
	e.Arrived, e.Subnet, e.Ready = arrived, from.subnet, e.Ready && m.Ready
	for _, h := range m.Heads {
		e.Heads = append(e.Heads, Head{h.Producer, h.Base, h.Through, h.Top, h.Top > h.Through && !h.Gapped})
	}
	if len(e.open) > 0 {
		return
	}
	from.exchange = nil
	if l.wait.adds(&e.Exchange) {
		if slices.Equal(e.Heads, l.wait.heads) {
			e.Heads = l.wait.heads
		}
		l.wait.heads = e.Heads
		l.Report(Heard{Exchanges: []Exchange{e.Exchange}})
	}
}

// adds reports whether an answer says more than those before it.
func (w *wait) adds(e *Exchange) bool {
	news := !w.answered[e.From] || e.Ready && !w.vouched[e.From]
	if e.Began >= w.began { // an earlier question may be from before a sleep, so that its answer counts for nothing
		w.answered[e.From] = true
		w.vouched[e.From] = w.vouched[e.From] || e.Ready
	}
	for _, h := range e.Heads {
		if h.Through > w.through[h.Producer] {
			w.through[h.Producer], news = h.Through, true
		}
	}
	return news
}

// isNew adds a key to a set, and reports whether it was missing.
func isNew[K comparable](set map[K]bool, key K) bool {
	missing := !set[key]
	set[key] = true
	return missing
}
