package catchup

import (
	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/peers"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

// Config is what the parts are built on, and what they call above them.
type Config struct {
	Node    *log.Node
	Logs    *log.Set
	Limiter *log.Limiter
	Heads   *peers.Table
	Memory  *peers.Memory

	Progress Progress
	Receipts Receipts
	Holds    Holds
	Places   Places
	// Relisted is called when the trusted nodes' word has changed Agreement.Network.
	Relisted func()

	// Validate, if set, judges the genuine headers that peers send.
	Validate func(*block.Header) judge.Verdict
	// Saved, if set, is called for each block once it is on disk.
	Saved func(*block.Header)
	// Archives may be nil.
	Archives Archives
}

// ground is the lower packages, which every part may call.
type ground struct {
	node    *log.Node
	logs    *log.Set
	limiter *log.Limiter
	heads   *peers.Table
	memory  *peers.Memory
}

// Parts is one of each part.
type Parts struct {
	Agreement *Agreement
	Endings   *Endings
	Wants     *Wants
	Saver     *Saver
	Versions  *VersionSearches
	Consumers *ConsumerVersions
	Keeper    *Keeper
	Bases     *Bases
	Unspread  *Unspread
	Gaps      *Gaps
	Forks     *ExpiredForks
	Pursuer   *Pursuer
	Records   *Records
	Tracker   *Tracker
	Server    *Server
}

// New builds the parts. Each is given only those that exist by then, so they cannot form a circle.
func New(c Config) (p Parts) {
	g := ground{c.Node, c.Logs, c.Limiter, c.Heads, c.Memory}
	p.Agreement = newAgreement(g, c.Relisted)
	p.Endings = newEndings(g, p.Agreement)
	p.Wants = newWants(g, p.Endings, c)
	p.Saver, p.Versions = p.Wants.saver, p.Wants.versions
	p.Consumers = &ConsumerVersions{ground: g}
	p.Keeper = newKeeper(g, p.Wants, c.Holds)
	p.Bases = newBases(g, p.Endings, p.Wants, p.Keeper, c.Progress)
	p.Unspread = &Unspread{ground: g}
	p.Gaps = newGaps(g, p.Endings, p.Wants, p.Keeper, p.Bases, p.Unspread, c.Progress, c.Archives)
	p.Forks = newExpiredForks(g, p.Wants)
	p.Pursuer = newPursuer(g, p.Endings, p.Wants, p.Bases)
	p.Records = newRecords(g, p.Endings, p.Wants, p.Bases)
	p.Tracker = newTracker(g, p.Endings, p.Wants, p.Keeper, p.Bases, p.Pursuer, p.Records, c.Places)
	p.Server = newServer(g, p.Wants, p.Pursuer, p.Records, p.Tracker)
	return p
}
