package larkcast

// Status is a snapshot of a node. Its counts start when the node does.
type Status struct {
	Version string `json:"version"`
	Network string `json:"network"`
	Key     Key    `json:"key"`
	Listen  string `json:"listen"`
	// Transport is what carries most of the sessions that the node has opened: "udp" or "tcp".
	Transport     Transport `json:"transport"`
	Producer      bool      `json:"producer"`
	Voter         bool      `json:"voter"`
	UptimeSeconds float64   `json:"uptime_seconds"`

	Ready bool `json:"ready"`
	// Notes say in plain words why the node is not ready, or may be late.
	Notes []Note `json:"notes"`
	// Unconfirmed counts this node's own blocks that are pending.
	Unconfirmed int `json:"unconfirmed"`
	// ExcludedKeys counts the keys in notes of the code block_excluded, but for those that a seal ends at a named block.
	ExcludedKeys int `json:"excluded_keys"`

	// LagSeconds is how long the node has lately had to wait for a processor. It is 0 on a machine that keeps up.
	LagSeconds float64 `json:"lag_seconds"`

	Heads []Head `json:"heads"`
	// Ends has the last block of each branch of those producers, as an entry that retires its key there.
	Ends    []Retired     `json:"ends"`
	CatchUp CatchUpStatus `json:"catch_up"`
	Peers   PeerStatus    `json:"peers"`
	Trusted TrustedStatus `json:"trusted"`
	Traffic TrafficStatus `json:"traffic"`
	Disk    DiskStatus    `json:"disk"`
	Votes   VoteStatus    `json:"votes"`
	Topics  []TopicStatus `json:"topics"`
	Pool    PoolStatus    `json:"pool"`
	// BlockLatency is the time from a block's publish call until it is on this node's disk. It counts
	// every block that another node published while this one was running, however it came.
	BlockLatency Histogram  `json:"block_latency"`
	LateBlocks   LateBlocks `json:"late_blocks"`
	// Calls are those to the application, by callee: judge_blocks, judge_votes, judge_topics and signer.
	Calls map[string]Calls `json:"calls"`

	// Drops counts what was discarded, by cause, and Events everything else that the protocol counts.
	// A name that is missing counts zero.
	Drops  map[string]uint64 `json:"drops"`
	Events map[string]uint64 `json:"events"`
}

// Note is one finding about a node's health.
type Note struct {
	// Code is stable, for programs. docs/operations.md lists the codes.
	Code string `json:"code"`
	Text string `json:"text"`
}

// Head is how far a node has one producer's blocks: every one from First to Seq.
type Head struct {
	BlockID
	First uint64 `json:"first"`
	// Known is the highest sequence number that this node holds or that its peers offer.
	Known uint64 `json:"known"`
}

// CatchUpStatus is the progress of fetching what a node missed.
type CatchUpStatus struct {
	// BlocksLeft is 0 when the node is not behind. BlocksDone counts those fetched since it fell behind.
	BlocksLeft uint64 `json:"blocks_left"`
	BlocksDone uint64 `json:"blocks_done"`
	// SecondsLeft is nil while it cannot be estimated.
	SecondsLeft *float64 `json:"seconds_left"`
}

// PeerStatus describes the routing table.
type PeerStatus struct {
	// StreamConnections counts the connections of streams and topics, in both directions.
	StreamConnections int `json:"stream_connections"`
	// Connected counts sessions, Contacts those of them in the table, and Silent the contacts that
	// have missed an answer.
	Connected int `json:"connected"`
	Contacts  int `json:"contacts"`
	Silent    int `json:"silent"`
	// Neighbors counts the nearest nodes, which are all known, and Buckets the contacts in each farther bucket.
	Neighbors int   `json:"neighbors"`
	Buckets   []int `json:"buckets"`
	// Reach is "reachable", "nat" or "unknown".
	Reach string `json:"reach"`
	// Address is where the node is dialed if it is reachable, and otherwise where peers see it. It may be empty.
	Address string `json:"address"`
	// Punched counts the neighbours behind NAT that this node reaches although it is behind NAT itself.
	Punched int `json:"punched"`
	// OverTCP counts the sessions on TCP, whichever end has called. ServesTCP says that the node takes such calls.
	OverTCP   int  `json:"over_tcp"`
	ServesTCP bool `json:"serves_tcp"`
}

// TrafficStatus describes the link. Bytes include IP and UDP headers.
type TrafficStatus struct {
	// UpMbit and DownMbit are what the node believes that its link carries.
	UpMbit   float64 `json:"up_mbit"`
	DownMbit float64 `json:"down_mbit"`
	// SentBytes and QueuedBytes are by class: control, live, votes, repair, catch_up and streams.
	SentBytes     map[string]uint64 `json:"sent_bytes"`
	QueuedBytes   map[string]uint64 `json:"queued_bytes"`
	ReceivedBytes uint64            `json:"received_bytes"`
	// LiveBoundBytes is the most that the promise on upload allowed for the live class so far.
	LiveBoundBytes uint64 `json:"live_bound_bytes"`
	// SocketBuffer is the receive buffer that the kernel granted, in bytes, or 0 if it does not say.
	SocketBuffer int `json:"socket_buffer"`
}

// DiskStatus describes the store.
type DiskStatus struct {
	Blocks int   `json:"blocks"`
	Bytes  int64 `json:"bytes"`
	Limit  int64 `json:"limit"`
	// SavedBlocks and SavedBytes count what was saved, however it came.
	SavedBlocks uint64 `json:"saved_blocks"`
	SavedBytes  uint64 `json:"saved_bytes"`
	// WriteSeconds is how long a write and its sync have lately taken, less their waits for a processor.
	WriteSeconds  float64 `json:"write_seconds"`
	FailedSaves   uint64  `json:"failed_saves"`
	DamagedBlocks uint64  `json:"damaged_blocks"`
	// Error is why the latest save failed, or empty if it did not.
	Error string `json:"error"`
}

// VoteStatus describes the flow of votes.
type VoteStatus struct {
	Cast uint64 `json:"cast"`
	// Delivered and PerSecond count the votes that come to the node. That is all of them only while Groups is 256.
	Delivered uint64  `json:"delivered"`
	PerSecond float64 `json:"per_second"`
	// Groups is how many of the 256 groups of votes the node takes: those that its streams read, or all for the sake of its peers.
	Groups int `json:"groups"`
	// Unread is how many delivered votes wait for the slowest stream.
	Unread uint64 `json:"unread"`
	// Shedding says that the network is offered more votes than it carries, so that loud keys' casts are refused.
	Shedding bool `json:"shedding"`
	// Starved says that blocks have been slow for want of processors, so that votes give way and come seconds late.
	Starved bool `json:"starved"`
	// SecondsWithoutPeers sums the stretches of over [VoteWindow] in which no peer answered.
	SecondsWithoutPeers float64 `json:"seconds_without_peers"`
	// SecondsWithoutCensus is how much of the last 19 hours the node has not compared with any peer's count of votes.
	// Votes that it missed in that time may be in no counter.
	SecondsWithoutCensus float64 `json:"seconds_without_census"`
}

// TopicStatus describes a topic that the node subscribes to, or has posted on within a minute.
type TopicStatus struct {
	Name       string `json:"name"`
	Subscribed bool   `json:"subscribed"`
	// Peers counts the subscribers that the node has a link with.
	Peers int `json:"peers"`
	// Unsent counts the node's own posts that none of them has taken yet.
	Unsent int `json:"unsent"`
}

// LateBlocks counts the blocks of BlockLatency that took over 1.5 s.
type LateBlocks struct {
	// ByCause goes by what took most of the time: unheard, limited, paused, deferred, transfer, disk or cpu.
	ByCause map[string]uint64 `json:"by_cause"`
	// NotLogged counts those that came too fast for each to have a line in the log.
	NotLogged uint64 `json:"not_logged"`
}

// Calls counts the calls to one part of the application that have ended, and sums their times. Slow ones took over 100 ms.
type Calls struct {
	Count       uint64  `json:"count"`
	Slow        uint64  `json:"slow"`
	SumSeconds  float64 `json:"sum_seconds"`
	SlowSeconds float64 `json:"slow_seconds"`
}

// Histogram is a distribution of times.
type Histogram struct {
	Count      uint64  `json:"count"`
	SumSeconds float64 `json:"sum_seconds"`
	// Within[i] counts the times of at most BoundsSeconds[i].
	BoundsSeconds []float64 `json:"bounds_seconds"`
	Within        []uint64  `json:"within"`
}
