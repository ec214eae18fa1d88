package sim

import (
	"crypto/ed25519"
	"io"
	"time"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/transport/session"
)

// The virtual time that work takes. It is fixed here so that a seed gives one result on any machine.
// The figures are from profiles of whole nodes on a Zen 5 virtual machine (bench/cpu.py). A node sleeps
// between its bursts and finds its caches cold, so most are about twice what the work takes in a loop:
//
//	go test ./internal/lab/sim -run '^$' -bench Cost -count 3 -cpu 2
const (
	// wakeCost is how long after a datagram's arrival an idle owner runs.
	wakeCost = 100 * time.Microsecond
	// sleepCost is the processor time of going to sleep and waking again.
	sleepCost = 25 * time.Microsecond
	// readCost is the system call that reads a turn's datagrams, and callCost one that sends a run to one peer.
	readCost = 4 * time.Microsecond
	callCost = 10 * time.Microsecond
	// receiveCost and sendCost are the owner's time for one datagram, which is its cryptography
	// and half of the protocol's time each.
	receiveCost = 3000 * time.Nanosecond
	sendCost    = 1200 * time.Nanosecond
	// handshakeCost is one side's share of opening a session.
	handshakeCost = 350 * time.Microsecond
	// signCost is the owner's time for casting a vote.
	signCost = 15 * time.Microsecond
	// syncCost is one fsync, and diskRate the bytes that a second of syncing writes. They are assumed, for
	// a consumer SSD with no power-loss protection. The machine that was measured syncs in 0.3 ms.
	syncCost = 2 * time.Millisecond
	diskRate = 1e9
	// transitCost is a datagram's way through two kernels. It is not measured: it keeps every delay above zero.
	transitCost = 10 * time.Microsecond
)

// A shared machine.
const (
	sharedCores       = 2
	maxPacket         = 60_000
	packetCost        = 140 * time.Microsecond
	megabyteCost      = 7 * time.Millisecond
	speedSpread       = 2.0
	sharedOwnerFactor = 2.2
	sharedJobFactor   = 1.5
)

// jobCosts gives each kind of job a fixed time, and nanoseconds for each of its units.
var jobCosts = [...]struct {
	fixed   time.Duration
	perUnit float64
}{
	env.Encode:      {20 * time.Microsecond, 4.5},
	env.Rebuild:     {4 * time.Microsecond, 2.1},
	env.VerifyVotes: {20 * time.Microsecond, 16_000},
	env.Read:        {10 * time.Microsecond, 1.1},
	env.Sign:        {signCost, 0},
	env.Write:       {100 * time.Microsecond, 0.8},
}

func jobCost(work env.Work, units int) time.Duration {
	return jobCosts[work].fixed + time.Duration(jobCosts[work].perUnit*float64(units))
}

// metered charges a process for each handshake that it begins.
type metered struct {
	session.Crypto
	process *process
}

type meteredIdentity struct {
	session.Identity
	process *process
}

func (m metered) Identity(key ed25519.PrivateKey, prologue []byte, entropy io.Reader) session.Identity {
	return meteredIdentity{m.Crypto.Identity(key, prologue, entropy), m.process}
}

func (m meteredIdentity) Handshake(initiator bool) session.Handshake {
	m.process.spend(handshakeCost)
	return m.Identity.Handshake(initiator)
}
