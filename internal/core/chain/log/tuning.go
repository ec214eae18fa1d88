package log

import (
	"time"
)

const (
	// TickEvery is the period of routine work.
	TickEvery = time.Second
	// While anything is open, the table is reviewed every ReviewEvery, and ReviewSoon after an answer.
	ReviewEvery = 100 * time.Millisecond
	ReviewSoon  = 10 * time.Millisecond
	// LateAfter is the age by which every connected node should have a block.
	LateAfter = 10 * time.Second
	// PushGrace is the age from which a block's push is taken to be over.
	PushGrace = time.Second
	// HeaderWait lets a header's block arrive, which saves a sync for the header alone.
	HeaderWait = 500 * time.Millisecond
	// PollTime is how long a ready node gathers answers, from a panel each second, before it acts on them.
	PollTime = 1500 * time.Millisecond
	// SettleTime is how long a peer must have held a block for its lack to raise the alarm. The node hears of that
	// with its next poll, a round trip later, and then asks more peers. All that must fit in LateAfter.
	SettleTime = LateAfter - TickEvery - TickEvery/2 - PollTime
	// FreshFor is how long an answer stands for what a peer holds now.
	FreshFor = 3 * time.Second
	// AnswerWait is how long the other peers are waited for once there is a quorum. Longer finds more
	// holders behind bad links, and makes one dead address delay each initial sync for longer.
	AnswerWait = 5 * time.Second
	// GoneAfter is how long a peer must have been silent before blocks are given up without its answer.
	// Longer covers slower restarts, and delays each gap for as long as a dead node is remembered.
	GoneAfter = 10 * time.Second
	// StaleAfter is how long a peer's "no" stands. A search can last for minutes, in which that peer may get the blocks.
	StaleAfter = time.Minute
	// Holders have stopped serving when less than LeastRate bytes a second have come for ServiceWindow.
	// The rate is half of the trickle that every node may send. A longer window rides out worse links,
	// and lets a false claim delay each initial sync for longer.
	LeastRate     = 32 << 10
	ServiceWindow = 5 * time.Second
	// Panel is how many peers a node compares itself with while it catches up, and how many it asks each
	// second when it suspects that it is behind. More resists more liars, and costs more.
	Panel = 8
	// Several is how many ready peers stand for the network.
	Several = 3
	// EntriesPerDatagram is how many headers go into one, unless they are among the longest, and MaxEntries how many one answer has for its spans,
	// and again for forks.
	EntriesPerDatagram = 4
	MaxEntries         = 12 * EntriesPerDatagram
	// MaxSpans is how many spans of numbers one List may name.
	MaxSpans = 24
	// MaxListed is the most heads sent for one part of a digest. More saves a round trip, and sends
	// more heads that do not differ.
	MaxListed = 8
	// NextInLine is how many of the blocks that a history needs next always have room to be awaited.
	NextInLine = 16
	// ListRetry is the pause after a List that brought nothing, and the least wait for an answer.
	ListRetry = 300 * time.Millisecond
	// ListRate is Lists a second to one peer: about what the least budget for answers carries.
	ListRate, ListBurst = 100, 20
	// RequestCost is what a message that causes work takes from its sender's budget.
	RequestCost = 200
	// MaxTracked bounds the keys that a node tracks: its own, and those of 16 private peers with 64 signers each.
	MaxTracked = 17 * 65
	// MaxNamed is how many lagging producers the status names.
	MaxNamed = 8
)
