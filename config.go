package larkcast

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"log/slog"
	"math"
	"net/netip"
	"slices"

	"github.com/larkcast/larkcast/internal/host/health"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// DefaultListen is the address of a node whose [Config] names none.
const DefaultListen = ":7400"

// MaxSigners bounds [Config.Signers]. A node asks each of its peers about each key when it starts.
const MaxSigners = 64

// MaxPrivatePeers bounds [Config.PrivatePeers]. A sentry uploads every block and vote once more for each.
const MaxPrivatePeers = 16

// MaxTrust bounds [Config.Trust].
const MaxTrust = network.MaxTrusted

// Config is the settings of one node. Only DataDir and NetworkFile are required.
type Config struct {
	// DataDir holds the node's key, its blocks and the peers that it remembers. It and the key are
	// created if they are missing.
	DataDir string
	// NetworkFile is the path of the TOML file that is the same on every node of the network.
	NetworkFile string
	// Listen is the HOST:PORT for UDP, and for TCP. With no host the node takes every IPv4 and IPv6 address,
	// and with port 0 any free port.
	Listen string
	// Transport is [TransportAuto] if empty. Unless it is [TransportUDP], the node also takes calls on the TCP port of Listen,
	// from nodes that have no UDP. If another program has that port, the node runs without it, and its status says so.
	Transport Transport
	// NoTCPListener leaves that port alone, for a program that opens it later for something else.
	NoTCPListener bool
	// Bootstrap lists HOST:PORT addresses to join through, besides those in the network file. They are
	// tried until one answers. A node with none waits to be called, unless the network file has
	// confirmations = 0: then it needs nobody, as long as it remembers no peer.
	Bootstrap []string
	// Advertise is the IP:PORT at which other nodes can call this one, if a router or a container forwards
	// another port or address to it. With no IP, as in ":17400", it is the one that peers see.
	Advertise string
	// NoPortMapping keeps a node behind NAT from asking its router, by NAT-PMP or UPnP, to forward the port.
	NoPortMapping bool
	// Sentries lists the HOST:PORT addresses of the only nodes that this one talks to. Each must have this
	// node's key in its PrivatePeers. The node is then in no routing table, and ignores bootstrap addresses.
	Sentries []string
	// PrivatePeers lists the keys of the nodes for which this one is a sentry.
	PrivatePeers []Key
	// Trust lists up to [MaxTrust] peers of the operator's own, as KEY@HOST:PORT. KEY is what [Init] returns on that node.
	// A session with each is always kept, and the blocks that one names are fetched and waited for.
	Trust []string
	// NoTrustedConfirmations makes this node read the network file as if it had trusted_confirmations = false.
	// It is for a program that waits for no confirmation, whose blocks would stay pending while the trusted nodes are down.
	NoTrustedConfirmations bool

	// UpMbit and DownMbit are the link's rates, as a hint and a cap. With 0 the node learns them,
	// which makes its first blocks slower.
	UpMbit, DownMbit float64
	// SocketBuffer is the size in bytes of the kernel's UDP buffers to ask for: 4 MiB if 0, and the
	// host's default if -1. Small buffers lose the ends of bursts, which then need repair.
	SocketBuffer int
	// DiskLimit is the most bytes that blocks may take, or 0 for the whole disk. At the limit the node
	// says so and stops saving, but for blocks that fill a hole.
	DiskLimit int64
	// Checkpoint makes the node's history begin after a cursor, and not at the oldest block that its
	// peers retain. It never moves a history back. Each position counts only once a header that is signed
	// for this network bears it out. The status names those that do not.
	Checkpoint Cursor

	// Signers are up to [MaxSigners] Ed25519 keys with which the node publishes and votes, besides its own.
	// One for the node's own key, such as a [Guard] around it, signs that key's blocks and votes in its place.
	// One that is not an ed25519.PrivateKey may be slow or fail, and must be safe for concurrent use.
	Signers []crypto.Signer
	// SignHints has signers that the node must call sign hints and lists of spans too, so that their blocks get a head start,
	// and the parity of large blocks, so that those leave before it is coded.
	// It is off because a header can wait behind such a message in a signer that is slow to refuse it. Turn it on if yours
	// signs them promptly (journal/bugs/slow-outline-fails-the-publish.md). A key in memory, guarded or not, needs no setting.
	SignHints bool
	// Services are names that the program will [Node.Listen] for. While one has no listener, as when the program starts
	// or stops, its callers get [ErrPeerBusy], and not [ErrNoService].
	Services []string
	// Pool, if set, is the application's mempool, from which the node rebuilds most of a block that has [Draft.Known].
	Pool Pool
	// PoolSize, if set, is the bytes for a pool of the node's own, beside Pool. [Node.AddToPool] fills it, and so does each message that a
	// topic accepts. It spares over half the upload for blocks that have [Draft.Known]. It is off because it only costs memory
	// without those: turn it on once producers name their transactions (journal/own-pool.md).
	PoolSize int64

	// Judges judge blocks and votes in batches and in parallel. Use them in place of the three functions below
	// if a verdict takes over about 50 µs, or can fail.
	Judges Judges
	// JudgeVote, if set, is asked about each vote from another node once its signature holds. Only one that
	// it accepts is delivered or relayed. After [NotYet] it is asked again every 50 ms, until the vote is
	// 19 s old. It gets one call at a time, so it must be quick, and must not call the node.
	JudgeVote func(Vote) Verdict
	// JudgeBlock, if set, judges another node's block by its signed header, before any of it is relayed,
	// fetched or saved. The block has no Body. A producer's stream waits at a deferred block, and at a rejected
	// one until an accepted one follows. The node's event loop waits for it: it must be quick, and must not call the node.
	// After 2 s the node goes on with the note judge_failing, and takes no block until the call returns.
	JudgeBlock func(Block) Verdict
	// ValidateVote is JudgeVote with only two answers. If both are set, a vote must pass both.
	ValidateVote func(Vote) bool
	// Logger receives the node's logs. With nil they are discarded. It is called on a goroutine of its own, so it may be slow:
	// up to 4,096 records wait for it, and later ones are dropped and counted. Start and Close give it a second to catch up.
	Logger *slog.Logger
}

var errNoDataDir = errorOf(ErrInvalid, "data: name the node's data folder")

// settled checks c and fills in its defaults. Its errors name settings as the config file does.
func (c Config) settled() (Config, error) {
	badRate := func(mbit float64) bool { return mbit != 0 && !(mbit >= 0.1 && mbit <= 1e6) }
	const rateFix = "give 0.1 to 1000000 Mbit/s, or 0 to let the node learn it"
	switch {
	case c.DataDir == "":
		return c, errNoDataDir
	case c.NetworkFile == "":
		return c, errorOf(ErrInvalid, "network: name the network file")
	case badRate(c.UpMbit):
		return c, errorOf(ErrInvalid, "up_mbit is %v: %s", c.UpMbit, rateFix)
	case badRate(c.DownMbit):
		return c, errorOf(ErrInvalid, "down_mbit is %v: %s", c.DownMbit, rateFix)
	case c.SocketBuffer < -1 || c.SocketBuffer > math.MaxInt32/2:
		return c, errorOf(ErrInvalid, "socket_buffer is %d: give bytes up to 1 GiB, 0 for 4 MiB, or -1 for the host's default", c.SocketBuffer)
	case c.PoolSize != 0 && c.PoolSize < MinPoolSize:
		return c, errorOf(ErrInvalid, "the pool's size is %d bytes: give 1 MiB or more, or 0 for no pool", c.PoolSize)
	case !slices.Contains([]Transport{"", TransportAuto, TransportUDP, TransportTCP}, c.Transport):
		return c, errorOf(ErrInvalid, "transport is %q: give auto, udp or tcp", c.Transport)
	case c.Transport == TransportTCP && c.Advertise != "":
		return c, errorOf(ErrInvalid, "advertise: no node is told of one whose transport is tcp: leave out one of the two")
	case c.DiskLimit < 0:
		return c, errorOf(ErrInvalid, "the disk limit is negative: give 0 for the whole disk")
	}
	if err := checkServices(c.Services); err != nil {
		return c, err
	}
	for _, address := range c.Bootstrap {
		if err := network.CheckAddress(address); err != nil {
			return c, errorOf(ErrInvalid, "bootstrap: %w", err)
		}
	}
	if err := cmp.Or(c.checkPeers(), c.checkJudges()); err != nil {
		return c, err
	}
	if c.Checkpoint != "" {
		if _, err := c.Checkpoint.parse(); err != nil {
			return c, errorOf(ErrInvalid, "checkpoint: %w: copy a whole cursor", err)
		}
	}
	c.Listen, c.Transport = cmp.Or(c.Listen, DefaultListen), cmp.Or(c.Transport, TransportAuto)
	if err := network.CheckListen(c.Listen); err != nil {
		return c, errorOf(ErrInvalid, "listen: %w", err)
	}
	c.SocketBuffer = max(0, cmp.Or(c.SocketBuffer, udp.DefaultBuffer))
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	return c, nil
}

func (c Config) checkPeers() error {
	for _, address := range c.Sentries {
		if err := network.CheckAddress(address); err != nil {
			return errorOf(ErrInvalid, "sentries: %w", err)
		}
	}
	if _, err := network.ParseTrustedList("trust", c.Trust); err != nil {
		return errorOf(ErrInvalid, "%w", err)
	}
	switch {
	case len(c.Sentries) > 0 && len(c.Trust) > 0:
		return errorOf(ErrInvalid, "trust: a node behind sentries talks to nobody else: give this setting to its sentries")
	case len(c.Sentries) > 0 && (len(c.Bootstrap) > 0 || c.Advertise != "" || len(c.PrivatePeers) > 0):
		return errorOf(ErrInvalid, "sentries: a node behind sentries talks to nobody else: leave out bootstrap, advertise and private_peers")
	case len(c.PrivatePeers) > MaxPrivatePeers:
		return errorOf(ErrInvalid, "private_peers lists %d keys: give %d at most", len(c.PrivatePeers), MaxPrivatePeers)
	}
	for i, key := range c.PrivatePeers {
		if err := network.CheckKey(key); err != nil {
			return errorOf(ErrInvalid, "private_peers, entry %d: %w: use the key that `larkcast init` prints", i+1, err)
		}
	}
	_, err := c.advertised()
	return err
}

// trust returns the peers of [Config.Trust].
func (c *Config) trust() []network.Trusted {
	own, _ := network.ParseTrustedList("trust", c.Trust) // settled has checked it
	return own
}

// advertised parses c.Advertise.
func (c Config) advertised() (netip.AddrPort, error) {
	text := c.Advertise
	if text == "" {
		return netip.AddrPort{}, nil
	}
	if text[0] == ':' {
		text = "0.0.0.0" + text
	}
	addr, err := netip.ParseAddrPort(text)
	if err != nil || addr.Port() == 0 || addr.Addr().IsMulticast() {
		return addr, errorOf(ErrInvalid, "advertise is %q: give IP:PORT or :PORT, such as 203.0.113.7:7400", c.Advertise)
	}
	return addr, nil
}

// signers checks c.Signers, and has those timed that may be slow.
func (c Config) signers(calls *health.Calls) ([]signer.Signer, error) {
	if len(c.Signers) > MaxSigners {
		return nil, errorOf(ErrInvalid, "there are %d signers: give %d at most", len(c.Signers), MaxSigners)
	}
	signers := make([]signer.Signer, len(c.Signers))
	for i, private := range c.Signers {
		var err error
		if signers[i], err = signer.New(private); err != nil {
			return nil, errorOf(ErrInvalid, "signer %d: %w", i+1, err)
		}
		if signers[i].InMemory() == nil {
			signers[i].Watch = calls.WatchSigner(signers[i].Key)
		}
		if guard, ok := private.(*Guard); ok {
			private = guard.private
		}
		_, inMemory := private.(ed25519.PrivateKey)
		signers[i].NoHints = !inMemory && !c.SignHints
		if first := slices.IndexFunc(signers, func(s signer.Signer) bool { return s.Key == signers[i].Key }); first < i {
			return nil, errorOf(ErrInvalid, "signers %d and %d have the same key: give each key once", first+1, i+1)
		}
	}
	return signers, nil
}

// checkpoint returns the positions of [Config.Checkpoint], or nil if there is none.
func (c *Config) checkpoint() []store.Position {
	if c.Checkpoint == "" {
		return nil
	}
	cursor, _ := c.Checkpoint.parse() // settled has checked it
	return cursor.Positions()
}

// loadNetwork reads the network file as it applies to this node.
func (c *Config) loadNetwork() (*network.Network, error) {
	nw, err := network.Load(c.NetworkFile)
	if err == nil && c.NoTrustedConfirmations {
		nw.TrustedConfirmations = false
	}
	return nw, err
}
